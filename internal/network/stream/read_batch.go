package stream

import (
	"errors"
	"io"

	"custody/internal/protocol"
)

// RequestReadBatch sends request and passes each ReadHeader and its complete body to consume, in the order of
// request.Objects. It passes over an object that the peer refuses or aborts. After an error it passes no further object.
func RequestReadBatch(
	exchange Exchange, request *protocol.ReadBatchRequest, consume func(index int, header *protocol.ReadHeader, body []byte),
) error {
	defer exchange.Close()
	if err := exchange.WriteMessage(request); err != nil {
		return err
	}
	for index := range request.Objects {
		message, err := exchange.ReadMessage()
		if isReusableRefusal(message) {
			continue
		}
		header, err := castReadHeader(message, err, request.Length)
		if err != nil {
			return err
		}
		body := make([]byte, header.Length)
		if _, err := io.ReadFull(&bodyReader{input: exchange, remaining: header.Length}, body); err == nil {
			consume(index, header, body)
		} else if !errors.Is(err, ErrAborted) {
			return err
		}
	}
	exchange.Release()
	return nil
}

// ServeReadBatch answers a ReadBatchRequest or a ColumnRequest. answer must end each part as it would the exchange of a ReadRequest.
func ServeReadBatch(exchange Exchange, objectCount int, answer func(part Exchange, index int)) {
	part := &exchangePart{Exchange: exchange}
	for index := range objectCount {
		part.isReleased = false
		if answer(part, index); !part.isReleased {
			return
		}
	}
	exchange.Release()
}

// exchangePart is one reply within an exchange, which continues after Release.
type exchangePart struct {
	Exchange
	isReleased bool
}

func (p *exchangePart) Release() { p.isReleased = true }
