package stream

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"custody/internal/protocol"
)

const testTimeout = time.Minute

func connectPair(t *testing.T) (client, server *Conn) {
	clientSocket, serverSocket := net.Pipe()
	t.Cleanup(func() { clientSocket.Close(); serverSocket.Close() })
	return NewConn(clientSocket, testTimeout), NewConn(serverSocket, testTimeout)
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func createBatch(objects ...[]byte) Batch {
	header := &protocol.StreamHeader{Transfer: 7}
	for _, object := range objects {
		header.Labels = append(header.Labels, protocol.Label{Size: int64(len(object))})
	}
	return Batch{Header: header, WriteObject: func(destination io.Writer, index int) error {
		return createSource(objects[index], nil)(destination)
	}}
}

// createSource returns a Source that writes data and then returns failure.
func createSource(data []byte, failure error) Source {
	return func(destination io.Writer) error {
		_, err := destination.Write(data)
		return cmp.Or(err, failure)
	}
}

type receivedObject struct {
	data []byte
	err  error
}

// receiveBatch serves one transfer in the background and yields its objects after the reply.
func receiveBatch(t *testing.T, server *Conn, rejected []int) <-chan []receivedObject {
	result := make(chan []receivedObject, 1)
	go func() {
		defer close(result)
		header, err := protocol.CastReply[*protocol.StreamHeader](server.ReceiveRequest(testTimeout))
		if err != nil {
			t.Errorf("ReceiveRequest: %v", err)
			return
		}
		reader := server.ReceiveBatch(header)
		objects := make([]receivedObject, len(header.Labels))
		for index := range objects {
			objects[index].data, objects[index].err = io.ReadAll(reader.NextObject())
		}
		if err := reader.Finish(&protocol.Outcome{Transfer: header.Transfer}, rejected); err != nil {
			t.Errorf("Finish: %v", err)
		}
		result <- objects
	}()
	return result
}

func TestBatchesOfAllSizesShareOneConnection(t *testing.T) {
	client, server := connectPair(t)
	for _, sizes := range [][]int{{0}, {1, 0, 4096}, {bufferSize - 70, 1, bufferSize, bufferSize + 1}, {3 << 20, 5}} {
		var objects [][]byte
		for _, size := range sizes {
			objects = append(objects, generateBytes(size))
		}
		received := receiveBatch(t, server, nil)
		result, err := client.SendBatch(t.Context(), createBatch(objects...))
		if err != nil || result.Outcome.Transfer != 7 {
			t.Fatalf("sizes %v: result %+v, error %v", sizes, result, err)
		}
		for index, object := range <-received {
			if object.err != nil || !bytes.Equal(object.data, objects[index]) {
				t.Errorf("sizes %v: object %d has %d bytes and error %v", sizes, index, len(object.data), object.err)
			}
		}
		if !client.IsReusable() || !server.IsReusable() {
			t.Fatalf("sizes %v: reusable is %t for the client and %t for the server", sizes, client.IsReusable(), server.IsReusable())
		}
	}
}

func TestUnreadableObjectsDoNotStopTheBatch(t *testing.T) {
	client, server := connectPair(t)
	data := generateBytes(3 * bufferSize)
	corrupt := protocol.NewError(protocol.CodeCorrupt, "authentication failed")
	sources := []Source{
		createSource(nil, protocol.NewError(protocol.CodeMissing, "absent")),
		createSource(data[:2*bufferSize], corrupt),
		createSource(slices.Concat(data, data), nil),
		createSource(data[:10], nil),
		createSource(data, nil),
	}
	batch := createBatch(data, data, data, data, data)
	batch.WriteObject = func(destination io.Writer, index int) error { return sources[index](destination) }
	received := receiveBatch(t, server, []int{4})
	result, err := client.SendBatch(t.Context(), batch)
	if err != nil || len(result.Skipped) != 4 || !slices.Equal(result.Rejected, []int{4}) {
		t.Fatalf("result %+v, error %v; expected 4 skipped objects and index 4 rejected", result, err)
	}
	objects := <-received
	for index, expected := range []protocol.Code{protocol.CodeMissing, protocol.CodeCorrupt, protocol.CodeInternal, protocol.CodeInternal} {
		if err := objects[index].err; !errors.Is(err, ErrAborted) || protocol.GetCode(err) != expected {
			t.Errorf("object %d has error %v, expected an abort with code %s", index, err, expected)
		}
	}
	if !bytes.Equal(objects[4].data, data) {
		t.Errorf("the last object differs; error %v", objects[4].err)
	}
}

func TestEarlyRefusalStopsABlockedSender(t *testing.T) {
	client, server := connectPair(t)
	go func() {
		header, _ := protocol.CastReply[*protocol.StreamHeader](server.ReceiveRequest(testTimeout))
		_ = server.ReceiveBatch(header).Finish(protocol.NewError(protocol.CodeIneligible, "in danger"), nil)
	}()
	batch := createBatch(generateBytes(1 << 20))
	isFirstWrite := true
	batch.Pace = func(ctx context.Context, _ int) error {
		if !isFirstWrite {
			<-ctx.Done()
		}
		isFirstWrite = false
		return ctx.Err()
	}
	if _, err := client.SendBatch(t.Context(), batch); protocol.GetCode(err) != protocol.CodeIneligible {
		t.Errorf("error is %v, expected the receiver's refusal", err)
	}
	if client.IsReusable() {
		t.Error("the connection is reusable after a partial batch")
	}
}

func TestSendBatchFailsOnStallAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _ := connectPair(t)
		if _, err := client.SendBatch(t.Context(), createBatch([]byte("x"))); protocol.GetCode(err) != protocol.CodeUnreachable {
			t.Errorf("error of a stalled stream is %v, expected code unreachable", err)
		}
		client, _ = connectPair(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := client.SendBatch(ctx, createBatch([]byte("x"))); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error of a cancelled stream is %v, expected the context's", err)
		}
	})
}

func TestSlowBatchOutlastsTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := connectPair(t)
		received := receiveBatch(t, server, nil)
		batch := createBatch(generateBytes(20 * PacedWriteSize))
		batch.Pace = func(context.Context, int) error { time.Sleep(testTimeout / 2); return nil }
		if _, err := client.SendBatch(t.Context(), batch); err != nil {
			t.Error(err)
		}
		<-received
	})
}

func TestReadReportsBytesRefusalAndAbort(t *testing.T) {
	client, server := connectPair(t)
	data := generateBytes(2*bufferSize + 1)
	header := &protocol.ReadHeader{Size: int64(len(data)), Length: int64(len(data))}
	moved := protocol.NewError(protocol.CodeSuperseded, "wiped")
	cases := []struct {
		source   Source
		expected protocol.Code
	}{
		{createSource(nil, moved), protocol.CodeNotFound},
		{createSource(data[:bufferSize], moved), protocol.CodeSuperseded},
		{createSource(data, nil), protocol.CodeOK},
	}
	go func() {
		for _, testCase := range cases {
			if _, err := server.ReceiveRequest(testTimeout); err != nil {
				return
			}
			if isAnswered, _ := server.ServeRead(t.Context(), header, testCase.source, nil); !isAnswered {
				_ = server.Refuse(protocol.NewError(protocol.CodeNotFound, "absent"))
			}
		}
	}()
	for _, testCase := range cases {
		var received []byte
		_, body, err := client.RequestRead(t.Context(), &protocol.ReadRequest{Length: -1})
		if err == nil {
			received, err = io.ReadAll(body)
			body.Close()
		}
		if protocol.GetCode(err) != testCase.expected || !client.IsReusable() {
			t.Fatalf("error is %v and reusable is %t, expected code %s and true", err, client.IsReusable(), testCase.expected)
		}
		if !bytes.HasPrefix(data, received) || err == nil && len(received) != len(data) {
			t.Errorf("the %d received bytes differ from the object", len(received))
		}
	}
}

// scriptedSocket yields fixed input and discards output.
type scriptedSocket struct {
	net.Conn
	input io.Reader
}

func (s scriptedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (scriptedSocket) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedSocket) RemoteAddr() net.Addr              { return &net.TCPAddr{} }
func (scriptedSocket) SetDeadline(time.Time) error       { return nil }
func (scriptedSocket) SetReadDeadline(time.Time) error   { return nil }
func (scriptedSocket) SetWriteDeadline(time.Time) error  { return nil }

func FuzzConnInput(f *testing.F) {
	f.Add(append(appendMessage(nil, createBatch([]byte("ab"), []byte("c")).Header), 0, 0, 0, 2, 'a', 'b', 0x80, 0, 0, 16))
	f.Add(append(appendMessage(nil, &protocol.ReadHeader{Size: 2, Length: 1}), 0, 0, 0, 1, 'a'))
	f.Add(appendMessage(appendMessage(nil, &protocol.RejectedObjects{Indexes: []int{0}}), &protocol.Outcome{}))
	f.Fuzz(func(t *testing.T, input []byte) {
		connect := func() *Conn { return NewConn(scriptedSocket{input: bytes.NewReader(input)}, testTimeout) }
		checkBody := func(body io.Reader, size int64) {
			if count, err := io.Copy(io.Discard, body); count > max(size, 0) || err == nil && count < size {
				t.Errorf("body has %d bytes and error %v, expected %d bytes", count, err, size)
			}
		}
		server := connect()
		if header, err := protocol.CastReply[*protocol.StreamHeader](server.ReceiveRequest(testTimeout)); err == nil {
			reader := server.ReceiveBatch(header)
			for _, label := range header.Labels {
				checkBody(reader.NextObject(), label.Size)
			}
		}
		if header, body, err := connect().RequestRead(t.Context(), &protocol.ReadRequest{}); err == nil {
			checkBody(body, header.Length)
			body.Close()
		}
		result, _ := connect().SendBatch(t.Context(), createBatch([]byte("x")))
		if slices.ContainsFunc(result.Rejected, func(index int) bool { return index != 0 }) {
			t.Errorf("rejected indexes are %v for a batch of one object", result.Rejected)
		}
	})
}
