package payload

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/rclone/gofakes3"
)

const (
	maxLineSize            = 1024
	maxTrailerLineCount    = 16
	chunkSignaturePrefix   = "chunk-signature="
	trailerSignatureHeader = "X-Amz-Trailer-Signature"
)

// chunkDecoder removes aws-chunked framing:
//
//	<hexadecimal size>[;chunk-signature=<signature>] CRLF <data> CRLF
//
// A chunk of size 0 ends the data, and optional "name:value" trailer lines follow it.
type chunkDecoder struct {
	source         *bufio.Reader
	signatures     *signatureChain // nil if the chunks are unsigned.
	trailer        http.Header
	remainingSize  uint64 // Unread bytes of the current chunk.
	chunkSignature string
	hasOpenChunk   bool
}

func newChunkDecoder(source io.Reader, signatures *signatureChain, trailer http.Header) *chunkDecoder {
	return &chunkDecoder{source: bufio.NewReaderSize(source, maxLineSize), signatures: signatures, trailer: trailer}
}

// Read must not be called again after it has returned an error.
func (d *chunkDecoder) Read(buffer []byte) (int, error) {
	if d.remainingSize == 0 {
		if err := d.advanceChunk(); err != nil {
			return 0, err
		}
	}
	count, err := d.source.Read(buffer[:min(uint64(len(buffer)), d.remainingSize)])
	d.remainingSize -= uint64(count)
	if d.signatures != nil {
		d.signatures.addData(buffer[:count])
	}
	return count, rejectEOF(err)
}

// advanceChunk closes the current chunk and opens the next. It returns io.EOF after a valid trailer.
func (d *chunkDecoder) advanceChunk() error {
	if d.hasOpenChunk {
		if err := d.closeChunk(); err != nil {
			return err
		}
	}
	if err := d.openChunk(); err != nil || d.remainingSize > 0 {
		return err
	}
	if err := d.verifyChunk(); err != nil {
		return err
	}
	if err := d.readTrailer(); err != nil {
		return err
	}
	if d.signatures != nil {
		if err := d.signatures.verifyTrailer(d.trailer); err != nil {
			return err
		}
	}
	return io.EOF
}

func (d *chunkDecoder) openChunk() error {
	line, err := d.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	sizeText, extension, _ := strings.Cut(line, ";")
	if d.remainingSize, err = strconv.ParseUint(sizeText, 16, 63); err != nil {
		return newFramingError("a chunk header does not start with a hexadecimal size")
	}
	d.chunkSignature = strings.TrimPrefix(extension, chunkSignaturePrefix)
	d.hasOpenChunk = true
	return nil
}

func (d *chunkDecoder) closeChunk() error {
	line, err := d.readLine()
	if err != nil {
		return rejectEOF(err)
	}
	if line != "" {
		return newFramingError("a chunk is longer than its header declares")
	}
	return d.verifyChunk()
}

func (d *chunkDecoder) verifyChunk() error {
	if d.signatures == nil {
		return nil
	}
	return d.signatures.verifyChunk(d.chunkSignature)
}

// readTrailer reads to the end of the body. It skips empty lines, which clients place differently.
func (d *chunkDecoder) readTrailer() error {
	for range maxTrailerLineCount {
		line, err := d.readLine()
		if name, value, isField := strings.Cut(line, ":"); isField {
			d.trailer.Set(name, strings.TrimSpace(value))
		} else if line != "" {
			return newFramingError("a trailer line has no colon")
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return newFramingError("the trailer exceeds " + strconv.Itoa(maxTrailerLineCount) + " lines")
}

func (d *chunkDecoder) readLine() (string, error) {
	line, err := d.source.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func newFramingError(cause string) error {
	return gofakes3.ErrorMessage(gofakes3.ErrIncompleteBody, "invalid aws-chunked body: "+cause)
}
