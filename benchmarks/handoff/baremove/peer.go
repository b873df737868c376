package main

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
)

// On the wire an object follows its digest. On the disk both are encrypted, and follow their key.
const (
	keySize = 32
	tagSize = 16
)

// zeroNonce is safe because a key encrypts only one object.
var zeroNonce = make([]byte, 12)

type batchShape struct{ objectSize, objectCount int }

func (s batchShape) getWireSize() int { return sha256.Size + s.objectSize }

func (s batchShape) getDiskSize() int { return keySize + s.getWireSize() + tagSize }

type peer struct {
	batchShape
	connection net.Conn
	directory  *os.File
	wire, disk []byte // One batch in each form.
}

// createPair returns two connected peers, of which the first has a batch of random objects.
func createPair(parent string, shape batchShape) (pair [2]*peer, err error) {
	connections, err := connectLoopback()
	if err != nil {
		return pair, err
	}
	for index, connection := range connections {
		path, err := os.MkdirTemp(parent, "")
		if err != nil {
			return pair, err
		}
		directory, err := os.Open(path)
		if err != nil {
			return pair, err
		}
		pair[index] = &peer{
			batchShape: shape, connection: connection, directory: directory,
			wire: make([]byte, shape.objectCount*shape.getWireSize()), disk: make([]byte, shape.objectCount*shape.getDiskSize()),
		}
	}
	for index := range shape.objectCount {
		wire, _ := pair[0].getObject(index)
		rand.Read(wire)
		*(*[sha256.Size]byte)(wire) = sha256.Sum256(wire[sha256.Size:])
	}
	return pair, pair[0].storeBatch()
}

func (p *peer) getObject(index int) (wire, disk []byte) {
	return p.wire[index*p.getWireSize():][:p.getWireSize()], p.disk[index*p.getDiskSize():][:p.getDiskSize()]
}

func (p *peer) getBatchPath() string { return filepath.Join(p.directory.Name(), "batch") }

func (p *peer) sendBatch() error {
	if err := p.loadBatch(); err != nil {
		return err
	}
	if _, err := p.connection.Write(p.wire); err != nil {
		return err
	}
	if _, err := io.ReadFull(p.connection, make([]byte, 1)); err != nil {
		return err
	}
	return os.Remove(p.getBatchPath())
}

func (p *peer) receiveBatch() error {
	if _, err := io.ReadFull(p.connection, p.wire); err != nil {
		return err
	}
	if err := p.storeBatch(); err != nil {
		return err
	}
	_, err := p.connection.Write([]byte{0})
	return err
}

// closeOnError keeps the other peer from waiting for one that has failed.
func (p *peer) closeOnError(err error) error {
	if err != nil {
		p.connection.Close()
	}
	return err
}

func (p *peer) loadBatch() error {
	file, err := os.Open(p.getBatchPath())
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.ReadFull(file, p.disk); err != nil {
		return err
	}
	for index := range p.objectCount {
		wire, disk := p.getObject(index)
		aead, err := newCipher(disk[:keySize])
		if err == nil {
			_, err = aead.Open(wire[:0], zeroNonce, disk[keySize:], nil)
		}
		if err != nil {
			return fmt.Errorf("decrypt object %d: %w", index, err)
		}
	}
	return nil
}

func (p *peer) storeBatch() error {
	for index := range p.objectCount {
		wire, disk := p.getObject(index)
		if sha256.Sum256(wire[sha256.Size:]) != [sha256.Size]byte(wire) {
			return fmt.Errorf("object %d does not match its digest", index)
		}
		rand.Read(disk[:keySize])
		aead, err := newCipher(disk[:keySize])
		if err != nil {
			return err
		}
		aead.Seal(disk[:keySize], zeroNonce, wire, nil)
	}
	file, err := os.Create(p.getBatchPath())
	if err != nil {
		return err
	}
	_, err = file.Write(p.disk)
	return errors.Join(err, file.Sync(), file.Close(), p.directory.Sync())
}

func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
