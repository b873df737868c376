package stream

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"

	"custody/internal/protocol"
)

var errDisconnected = protocol.NewError(protocol.CodeUnreachable, "disconnected")

// recording is the traffic of one direction.
type recording struct {
	messages []protocol.Message
	data     bytes.Buffer
}

// fakeExchange replays input and records output.
type fakeExchange struct {
	input, output        *recording
	writeErr             error
	isReleased, isClosed bool
}

func createExchange(input ...protocol.Message) *fakeExchange {
	return &fakeExchange{input: &recording{messages: input}, output: &recording{}}
}

// createRemoteSide returns an exchange that reads what e has written.
func (e *fakeExchange) createRemoteSide() *fakeExchange {
	return &fakeExchange{input: e.output, output: &recording{}}
}

func (e *fakeExchange) Read(buffer []byte) (int, error) {
	if e.input.data.Len() == 0 {
		return 0, errDisconnected
	}
	return e.input.data.Read(buffer[:min(len(buffer), 3)])
}

func (e *fakeExchange) Write(data []byte) (int, error) {
	if e.writeErr != nil {
		return 0, e.writeErr
	}
	return e.output.data.Write(data)
}

func (e *fakeExchange) ReadMessage() (message protocol.Message, err error) {
	if len(e.input.messages) == 0 {
		return nil, errDisconnected
	}
	message, e.input.messages = e.input.messages[0], e.input.messages[1:]
	return message, nil
}

func (e *fakeExchange) WriteMessage(message protocol.Message) error {
	e.output.messages = append(e.output.messages, message)
	return nil
}

func (e *fakeExchange) Release() { e.isReleased = !e.isClosed }

func (e *fakeExchange) Close() { e.isClosed = !e.isReleased }

// createSource returns a Source that writes data in two chunks and then returns failure.
func createSource(data string, failure error) Source {
	return func(destination io.Writer) error {
		_, firstErr := io.WriteString(destination, data[:len(data)/2])
		_, secondErr := io.WriteString(destination, data[len(data)/2:])
		return cmp.Or(firstErr, secondErr, failure)
	}
}

func createBatch(size int, sources ...Source) Batch {
	header := &protocol.StreamHeader{Labels: slices.Repeat([]protocol.Label{{Size: int64(size)}}, len(sources))}
	return Batch{Header: header, WriteObject: func(destination io.Writer, index int) error { return sources[index](destination) }}
}

func TestUnreadableObjectsDoNotStopTheBatch(t *testing.T) {
	data := rand.Text()
	batch := createBatch(len(data),
		createSource("", protocol.NewError(protocol.CodeMissing, "absent")),
		createSource(data[:10], protocol.NewError(protocol.CodeCorrupt, "authentication failed")),
		createSource(data, nil),
		createSource(data+"excess", nil),
		createSource(data[:10], nil),
		createSource(data, nil))
	expectedCodes := []protocol.Code{
		protocol.CodeMissing, protocol.CodeCorrupt, protocol.CodeOK, protocol.CodeInternal, protocol.CodeInternal, protocol.CodeOK,
	}
	sender := createExchange(&protocol.RejectedObjects{Indexes: []int{5}}, &protocol.Outcome{Transfer: 7})
	result, err := SendBatch(sender, batch)
	if err != nil || result.Outcome.Transfer != 7 || len(result.Skipped) != 4 || !slices.Equal(result.Rejected, []int{5}) {
		t.Fatalf("result is %+v and error is %v, expected transfer 7 with 4 objects skipped and index 5 rejected", result, err)
	}
	receiver := sender.createRemoteSide()
	reader := ReceiveBatch(receiver, batch.Header)
	for index, expected := range expectedCodes {
		received, err := io.ReadAll(reader.NextObject())
		if protocol.GetCode(err) != expected || errors.Is(err, ErrAborted) == (string(received) == data) || reader.EndObject() != nil {
			t.Errorf("object %d has bytes %q and error %v, expected code %s", index, received, err, expected)
		}
	}
	reader.Finish(&protocol.Outcome{}, nil)
	if !sender.isReleased || !receiver.isReleased {
		t.Errorf("released is %t for the sender and %t for the receiver, expected both", sender.isReleased, receiver.isReleased)
	}
}

func TestEarlyRefusalKeepsItsCode(t *testing.T) {
	batch := createBatch(4, createSource("data", nil), func(io.Writer) error { panic("read an object after the connection failed") })
	receiver := createExchange()
	ReceiveBatch(receiver, batch.Header).Finish(protocol.NewError(protocol.CodeIneligible, "in danger"), nil)
	sender := receiver.createRemoteSide()
	sender.writeErr = errDisconnected
	result, err := SendBatch(sender, batch)
	if protocol.GetCode(err) != protocol.CodeIneligible || len(result.Skipped) > 0 {
		t.Errorf("result is %+v and error is %v, expected the refusal and no skipped object", result, err)
	}
	if receiver.isReleased || !sender.isClosed {
		t.Error("a connection with unread objects was kept")
	}
}

func TestRejectedIndexOutsideTheBatchIsInvalid(t *testing.T) {
	sender := createExchange(&protocol.RejectedObjects{Indexes: []int{1}}, &protocol.Outcome{})
	if _, err := SendBatch(sender, createBatch(1, createSource("x", nil))); protocol.GetCode(err) != protocol.CodeInvalid {
		t.Errorf("error is %v, expected code invalid", err)
	}
}

func TestReadDeliversBytesOrTheHoldersReason(t *testing.T) {
	moved := protocol.NewError(protocol.CodeSuperseded, "wiped")
	for name, testCase := range map[string]struct {
		length   int64
		data     string
		failure  error
		expected protocol.Code
	}{
		"whole":                       {8, "document", nil, protocol.CodeOK},
		"empty range":                 {0, "", nil, protocol.CodeOK},
		"wiped midway":                {8, "doc", moved, protocol.CodeSuperseded},
		"wiped before the first byte": {8, "", moved, protocol.CodeNotFound},
	} {
		holder := createExchange()
		header := &protocol.ReadHeader{Size: 8, Length: testCase.length}
		if isAnswered, _ := ServeRead(holder, header, createSource(testCase.data, testCase.failure)); !isAnswered {
			Reply(holder, protocol.NewError(protocol.CodeNotFound, "deleted"))
		}
		client := holder.createRemoteSide()
		var received []byte
		_, body, err := RequestRead(client, &protocol.ReadRequest{Length: -1})
		if err == nil {
			received, err = io.ReadAll(body)
			body.Close()
		}
		if protocol.GetCode(err) != testCase.expected || string(received) != testCase.data {
			t.Errorf("%s: received %q and error %v, expected %q and code %s", name, received, err, testCase.data, testCase.expected)
		}
		if !client.isReleased || !holder.isReleased || client.input.data.Len() > 0 {
			t.Errorf("%s: the connection is not reusable", name)
		}
	}
}

func TestReadBatchPassesOverRefusedAndAbortedObjects(t *testing.T) {
	moved := protocol.NewError(protocol.CodeSuperseded, "wiped")
	sources := []Source{createSource("document", nil), createSource("doc", moved), createSource("", moved), createSource("the last", nil)}
	holder := createExchange()
	ServeReadBatch(holder, len(sources), func(part Exchange, index int) {
		if isAnswered, err := ServeRead(part, &protocol.ReadHeader{Size: 8, Length: 8}, sources[index]); !isAnswered {
			Reply(part, protocol.ConvertError(err))
		}
	})
	client, bodies := holder.createRemoteSide(), make([]string, len(sources))
	request := &protocol.ReadBatchRequest{Objects: make([]protocol.ObjectID, len(sources)), Length: 8}
	err := RequestReadBatch(client, request, func(index int, _ *protocol.ReadHeader, body []byte) { bodies[index] = string(body) })
	if expected := []string{"document", "", "", "the last"}; err != nil || !slices.Equal(bodies, expected) {
		t.Errorf("bodies are %q with error %v, expected %q", bodies, err, expected)
	}
	if !client.isReleased || !holder.isReleased {
		t.Error("the connection is not reusable")
	}
}

func TestReadBatchRefusesBodyAboveRequestedLength(t *testing.T) {
	client := createExchange(&protocol.ReadHeader{Size: 9, Length: 9})
	err := RequestReadBatch(client, &protocol.ReadBatchRequest{Objects: make([]protocol.ObjectID, 1), Length: 8}, nil)
	if protocol.GetCode(err) != protocol.CodeInvalid || !client.isClosed {
		t.Errorf("error is %v and isClosed is %t, expected code invalid and true", err, client.isClosed)
	}
}

func TestColumnsContinueAfterARefusalARedirectAndAnAbort(t *testing.T) {
	moved := protocol.NewError(protocol.CodeSuperseded, "wiped")
	sources := []Source{createSource("a column", nil), createSource("col", moved), createSource("", moved), createSource("", nil), createSource("the last", nil)}
	lengths := []int64{8, 8, 8, 0, 8}
	holder := createExchange()
	ServeReadBatch(holder, len(sources), func(part Exchange, index int) {
		if isAnswered, err := ServeColumn(part, &protocol.ColumnHeader{Length: lengths[index]}, sources[index]); !isAnswered {
			Reply(part, protocol.ConvertError(err))
		}
	})
	client := holder.createRemoteSide()
	reader := RequestColumns(client, &protocol.ColumnRequest{Columns: make([]protocol.ColumnRef, len(sources)), Length: -1})
	var results []string
	for range sources {
		var contents []byte
		_, body, err := reader.NextColumn()
		if err == nil {
			contents, err = io.ReadAll(body)
		}
		results = append(results, string(contents)+" "+protocol.GetCode(err).String())
	}
	reader.Close()
	if expected := []string{"a column ok", "col superseded", " superseded", " ok", "the last ok"}; !slices.Equal(results, expected) {
		t.Errorf("results are %q, expected %q", results, expected)
	}
	if !client.isReleased || !holder.isReleased {
		t.Error("the connection is not reusable")
	}
}

func TestColumnAboveTheRequestedLengthFailsTheExchange(t *testing.T) {
	client := createExchange(&protocol.ColumnHeader{Length: 9}, &protocol.ColumnHeader{})
	reader := RequestColumns(client, &protocol.ColumnRequest{Columns: make([]protocol.ColumnRef, 2), Length: 8})
	for index := range 2 {
		if _, _, err := reader.NextColumn(); protocol.GetCode(err) != protocol.CodeInvalid {
			t.Errorf("column %d has error %v, expected code invalid", index, err)
		}
	}
	if reader.Close(); client.isReleased || !client.isClosed {
		t.Error("the connection is not closed")
	}
}

func FuzzBodies(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 'a', 'b', 0x80, 0, 0, 16}, int64(2))
	f.Add([]byte{0, 0, 0, 9, 'a'}, int64(-1))
	f.Fuzz(func(t *testing.T, input []byte, size int64) {
		receiver := createExchange()
		receiver.input.data.Write(input)
		reader := ReceiveBatch(receiver, &protocol.StreamHeader{Labels: []protocol.Label{{Size: size}, {Size: size}}})
		for range 2 {
			if count, err := io.Copy(io.Discard, reader.NextObject()); count > max(size, 0) || err == nil && count < size {
				t.Errorf("body has %d bytes and error %v, expected %d bytes", count, err, size)
			}
		}
	})
}

func TestVersion1BodiesAreReadable(t *testing.T) {
	// The first body has two chunks. The second ends early with CodeMissing.
	const encoded = "\x00\x00\x00\x02ab" + "\x00\x00\x00\x01c" + "\x00\x00\x00\x01d" + "\x80\x00\x00\x0f"
	exchange := createExchange()
	exchange.input.data.WriteString(encoded)
	reader := ReceiveBatch(exchange, &protocol.StreamHeader{Labels: []protocol.Label{{Size: 3}, {Size: 3}}})
	if body, err := io.ReadAll(reader.NextObject()); string(body) != "abc" || err != nil {
		t.Errorf("the first body is %q with error %v, expected \"abc\"", body, err)
	}
	if body, err := io.ReadAll(reader.NextObject()); string(body) != "d" || protocol.GetCode(err) != protocol.CodeMissing {
		t.Errorf("the second body is %q with error %v, expected \"d\" with code missing", body, err)
	}
}
