package gateway

import (
	"maps"
	"net/http"
	"time"
)

// interimInterval is well below the 60 s without a byte after which the AWS tools start a request again.
const interimInterval = 15 * time.Second

// interimSender repeats "100 Continue" while a call is in progress. Unlike an early 200 it promises nothing.
type interimSender struct {
	stop, stopped chan struct{}
	header        http.Header // Of the final response. net/http would read its own map for each interim response.
}

// startInterimResponses requires that the request's body has been read.
func (w *responseWriter) startInterimResponses() {
	if w.interim != nil || !w.call.guarded.AcceptsInterimResponses() {
		return
	}
	sender := &interimSender{stop: make(chan struct{}), stopped: make(chan struct{}), header: w.Header().Clone()}
	clear(w.Header())
	w.interim = sender
	go func() {
		defer close(sender.stopped)
		for ticks := time.Tick(interimInterval); ; {
			select {
			case <-ticks:
				_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout))
				w.ResponseWriter.WriteHeader(http.StatusContinue)
			case <-sender.stop:
				return
			}
		}
	}()
}

func (w *responseWriter) stopInterimResponses() {
	if sender := w.interim; sender != nil {
		close(sender.stop)
		<-sender.stopped
		w.interim = nil
		maps.Copy(w.Header(), sender.header)
	}
}

func (w *responseWriter) Header() http.Header {
	if w.interim != nil {
		return w.interim.header
	}
	return w.ResponseWriter.Header()
}
