package gateway

import (
	"cmp"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"time"
)

// loggedParameters name documents or searches. The others are left out, because they include signatures and tickets.
var loggedParameters = []string{"name", "prefix", "search"}

// accessRecord is one line of the access log.
type accessRecord struct {
	Time       time.Time         `json:"time"` // Of the request's arrival.
	Address    string            `json:"address"`
	Method     string            `json:"method"`
	Path       string            `json:"path"`
	Parameters map[string]string `json:"parameters,omitempty"`
	Range      string            `json:"range,omitempty"`
	CopySource string            `json:"copy_source,omitempty"`
	Status     int               `json:"status"`
	ByteCount  int64             `json:"byte_count"` // Of the body that was sent.
}

// accessLogger writes a record when a request ends, also if its handler aborts it.
type accessLogger struct {
	next   http.Handler
	logger *slog.Logger

	mutex     sync.Mutex
	output    io.Writer
	hasFailed bool
}

func (l *accessLogger) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	record := &accessRecord{
		Time: time.Now().UTC(), Address: request.RemoteAddr, Method: request.Method, Path: request.URL.Path,
		Parameters: map[string]string{}, Range: request.Header.Get("Range"), CopySource: request.Header.Get(copySourceHeader),
	}
	query := request.URL.Query()
	for _, name := range loggedParameters {
		if query.Has(name) {
			record.Parameters[name] = query.Get(name)
		}
	}
	defer l.writeRecord(record)
	l.next.ServeHTTP(&recordingWriter{response, record}, request)
}

// writeRecord warns once for each series of failures. The gateway keeps serving.
func (l *accessLogger) writeRecord(record *accessRecord) {
	record.Status = cmp.Or(record.Status, http.StatusOK)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := json.NewEncoder(l.output).Encode(record)
	if err != nil && !l.hasFailed {
		l.logger.Error("writing the access log failed, so it lacks requests", "error", err)
	}
	l.hasFailed = err != nil
}

type recordingWriter struct {
	http.ResponseWriter
	record *accessRecord
}

func (w *recordingWriter) WriteHeader(status int) {
	if status >= http.StatusOK { // Interim responses come from another goroutine.
		w.record.Status = cmp.Or(w.record.Status, status)
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *recordingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data)
	w.record.ByteCount += int64(count)
	return count, err
}

// Unwrap lets an http.ResponseController set deadlines.
func (w *recordingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
