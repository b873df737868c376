package peer

import (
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
