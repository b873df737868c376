// Command commands generates and verifies the files of measure.sh, and times the functions of the Go package.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"custody/client"
)

const (
	documentSize      = 4096
	largeDocumentSize = 100_000_000
	filesPerDirectory = 1000
	singleName        = "bench/package"
)

func main() {
	inputDirectory := flag.String("generate", "", "write -count files below this `directory`")
	outputDirectory := flag.String("verify", "", "compare the -count files below this `directory` with those that -generate writes")
	fileCount := flag.Int("count", 0, "number of files")
	profilePath := flag.String("profile", "", "time the Go package on the archive of this profile `file`")
	flag.Parse()
	var err error
	switch {
	case *inputDirectory != "":
		err = visitFiles(*inputDirectory, *fileCount, writeFile)
	case *outputDirectory != "":
		err = visitFiles(*outputDirectory, *fileCount, verifyFile)
	default:
		err = measurePackage(context.Background(), *profilePath)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// visitFiles passes the path and the contents of each file to visit.
func visitFiles(root string, fileCount int, visit func(path string, contents []byte) error) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for firstIndex := 0; firstIndex < fileCount; firstIndex += filesPerDirectory {
		workers.Go(func() (err error) {
			directory, contents := filepath.Join(root, strconv.Itoa(firstIndex/filesPerDirectory)), make([]byte, documentSize)
			for index := firstIndex; index < min(firstIndex+filesPerDirectory, fileCount) && err == nil; index++ {
				name := strconv.Itoa(index)
				_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(contents) // ChaCha8.Read never fails.
				err = visit(filepath.Join(directory, name), contents)
			}
			return err
		})
	}
	return workers.Wait()
}

func writeFile(path string, contents []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, contents, 0o600)
}

func verifyFile(path string, expected []byte) error {
	contents, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(contents, expected) {
		err = fmt.Errorf("%s differs from the imported file", path)
	}
	return err
}

func measurePackage(ctx context.Context, profilePath string) error {
	var archive *client.Client
	putDocument := func(size int) error {
		_, err := archive.Put(ctx, singleName, bytes.NewReader(make([]byte, size)), client.PutOptions{})
		return err
	}
	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"Open", func() (err error) { archive, err = client.Open(ctx, profilePath, client.Options{}); return err }},
		{"Put", func() error { return putDocument(documentSize) }},
		{"Put-100MB", func() error { return putDocument(largeDocumentSize) }},
		{"Put-100-calls", repeatCall(func() error { return putDocument(documentSize) })},
		{"List", func() error { return listDocuments(ctx, archive, func(client.Record) {}) }},
		{"BulkReader", func() error { return readAllDocuments(ctx, archive) }},
		{"Get", func() error { return discardDocument(archive.Get(ctx, singleName, client.GetOptions{})) }},
		{"Stat", func() error { _, err := archive.Stat(ctx, singleName); return err }},
		{"Stat-100-calls", repeatCall(func() error { _, err := archive.Stat(ctx, singleName); return err })},
		{"Delete", func() error { return archive.Delete(ctx, singleName, client.DeleteOptions{}) }},
	} {
		startTime := time.Now()
		if err := step.run(); err != nil {
			return err
		}
		fmt.Printf("go/%s %.4f\n", step.name, time.Since(startTime).Seconds())
	}
	return archive.Close()
}

func repeatCall(call func() error) func() error {
	return func() error {
		for range 100 {
			if err := call(); err != nil {
				return err
			}
		}
		return nil
	}
}

func listDocuments(ctx context.Context, archive *client.Client, consume func(client.Record)) error {
	for record, err := range archive.List(ctx, client.ListOptions{}) {
		if err != nil {
			return err
		}
		consume(record)
	}
	return nil
}

func readAllDocuments(ctx context.Context, archive *client.Client) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	bulk := archive.NewBulkReader(ctx)
	err := listDocuments(ctx, archive, func(record client.Record) {
		bulk.Get(record, func(reader *client.Reader, err error) {
			if err := discardDocument(reader, err); err != nil {
				cancel(err)
			}
		})
	})
	bulk.Close()
	return cmp.Or(context.Cause(ctx), err)
}

// discardDocument reads the result of a Get to its end.
func discardDocument(reader *client.Reader, err error) error {
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(io.Discard, reader)
	return err
}
