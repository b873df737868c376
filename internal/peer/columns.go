package peer

import (
	"bytes"
	"context"
	"io"

	"custody/internal/core/holder"
	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/parity"
	"custody/internal/protocol"
)

func (p *Peer) serveColumns(exchange *transport.Stream, request *protocol.ColumnRequest) {
	connection := p.newReadConnection(exchange)
	connection.isForColumns = true
	connection.answerObjects(len(request.Columns), func() *protocol.Error {
		return p.node.Reads.ServeColumns(exchange.GetRemote().Caller, request, connection.queueAnswer)
	})
}

func serveColumn(exchange stream.Exchange, header *protocol.ReadHeader, source stream.Source) (isAnswered bool, err error) {
	return stream.ServeColumn(exchange, &protocol.ColumnHeader{Holder: header.Location.Holder, Length: header.Length, Contacts: header.Location.Contacts}, source)
}

// writeBody writes the range of a copy that answer names: as a column if the answer has a key, and otherwise as it is stored.
func (p *Peer) writeBody(destination io.Writer, answer *holder.ReadAnswer) error {
	ref := answer.Header.Location.Copy
	writeStored := func(destination io.Writer) error {
		err := p.disk.store.CopyRange(destination, p.getGroup(ref.Object), ref, answer.Offset, answer.Header.Length)
		p.saveDamage(ref, protocol.GetCode(err))
		return err
	}
	if answer.Key == (protocol.MemberKey{}) {
		return writeStored(destination)
	}
	return parity.WriteColumn(destination, &answer.Key, answer.Offset, answer.Header.Length, writeStored)
}

func (s streamer) FetchColumns(fetch *holder.ColumnFetch, done func([]holder.FetchedColumn)) (cancel func()) {
	p := s.peer
	ctx, cancel := context.WithCancel(p.lifetime)
	p.tasks.Go(func() {
		defer cancel()
		columns := allocateColumns(fetch.Lengths)
		if fetch.Holder == p.GetID() {
			p.readOwnColumns(&fetch.Request, columns)
		} else {
			p.downloadColumns(ctx, fetch, columns)
		}
		p.host.Run(func() { done(columns) })
	})
	return cancel
}

// allocateColumns makes one allocation for the bytes of all columns.
func allocateColumns(lengths []int64) []holder.FetchedColumn {
	var totalLength int64
	for _, length := range lengths {
		totalLength += length
	}
	buffer, columns := make([]byte, totalLength), make([]holder.FetchedColumn, len(lengths))
	for index, length := range lengths {
		columns[index].Bytes, buffer = buffer[:length:length], buffer[length:]
	}
	return columns
}

func (p *Peer) downloadColumns(ctx context.Context, fetch *holder.ColumnFetch, columns []holder.FetchedColumn) {
	exchange, err := p.host.Endpoint.OpenStream(ctx, fetch.Holder)
	if err != nil {
		for index := range columns {
			columns[index].Err = err
		}
		return
	}
	reader := stream.RequestColumns(exchange, &fetch.Request)
	defer reader.Close()
	for index := range columns {
		column := &columns[index]
		header, body, err := reader.NextColumn()
		if err == nil {
			column.Holder = header.Holder
		}
		if err == nil && header.Holder == fetch.Holder {
			err = checkColumnLength(column, header.Length)
		}
		if err == nil && header.Holder == fetch.Holder {
			_, err = io.ReadFull(body, column.Bytes)
		}
		column.Err = err
	}
}

func checkColumnLength(column *holder.FetchedColumn, actual int64) error {
	if actual != int64(len(column.Bytes)) {
		return protocol.NewError(protocol.CodeInvalid, "peer %s announces a column of %d bytes, expected %d", column.Holder, actual, len(column.Bytes))
	}
	return nil
}

// readOwnColumns takes the answers of this peer's read server without a connection, and so without its rate limit.
func (p *Peer) readOwnColumns(request *protocol.ColumnRequest, columns []holder.FetchedColumn) {
	connection := p.newReadConnection(nil)
	var refusal *protocol.Error
	p.host.Run(func() {
		refusal = p.node.Reads.ServeColumns(protocol.Caller{ID: p.GetID(), Role: protocol.RolePeer}, request, connection.queueAnswer)
	})
	for index := range columns {
		column := &columns[index]
		if refusal != nil {
			column.Err = refusal
			continue
		}
		connection.deliverNext(func(answer holder.ReadAnswer) holder.ReadDelivery { return p.copyOwnColumn(column, &answer) })
	}
}

func (p *Peer) copyOwnColumn(column *holder.FetchedColumn, answer *holder.ReadAnswer) (delivery holder.ReadDelivery) {
	if answer.Refusal != nil {
		column.Err = answer.Refusal
		return delivery
	}
	column.Holder = answer.Header.Location.Holder
	if answer.HasCopy {
		column.Err = checkColumnLength(column, answer.Header.Length)
	}
	if answer.HasCopy && column.Err == nil {
		column.Err = p.writeBody(bytes.NewBuffer(column.Bytes[:0]), answer)
		delivery.CopyErr = column.Err
	}
	return delivery
}
