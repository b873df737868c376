package protocol

import (
	"fmt"
	"reflect"
	"time"

	"github.com/tinylib/msgp/msgp"
)

// Message is a pointer to one of the structs in the registry.
// A message must not be modified after it is passed to a sender.
type Message interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
}

// Envelope is the unit that a control connection carries.
type Envelope struct {
	Call    uint64 // Matches a reply to its call. Zero for a message that has no reply.
	IsReply bool
	Body    Payload
	// Timeout is zero, or the time for which the caller waits. It is not transmitted, and lets the transport abandon a dial.
	Timeout time.Duration `msg:"-"`
}

// Ping asks for the reply Done.
type Ping struct{}

// Done is the reply to a call that has no result.
type Done struct{}

// Payload is a Message that is encoded with its kind.
type Payload struct {
	Message Message
}

// Operation is a Payload inside a GroupRequest, GroupResponse or LogEntry.
// It cannot contain another Operation, which bounds the decoder's recursion.
type Operation struct {
	Message Message
}

// MarshalMsg implements msgp.Marshaler.
func (p Payload) MarshalMsg(buffer []byte) ([]byte, error) {
	entry, found := registrationsByType[reflect.TypeOf(p.Message)]
	if !found {
		return buffer, fmt.Errorf("message type %T is not registered", p.Message)
	}
	return p.Message.MarshalMsg(msgp.AppendUint8(msgp.AppendArrayHeader(buffer, 2), uint8(entry.kind)))
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (p *Payload) UnmarshalMsg(buffer []byte) (rest []byte, err error) {
	p.Message, rest, err = decodeMessage(buffer, true)
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (p Payload) Msgsize() int {
	if p.Message == nil {
		return 0
	}
	return 1 + msgp.Uint8Size + p.Message.Msgsize()
}

// MarshalMsg implements msgp.Marshaler.
func (o Operation) MarshalMsg(buffer []byte) ([]byte, error) { return Payload(o).MarshalMsg(buffer) }

// UnmarshalMsg implements msgp.Unmarshaler.
func (o *Operation) UnmarshalMsg(buffer []byte) (rest []byte, err error) {
	o.Message, rest, err = decodeMessage(buffer, false)
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (o Operation) Msgsize() int { return Payload(o).Msgsize() }

func decodeMessage(buffer []byte, allowsContainer bool) (Message, []byte, error) {
	length, buffer, err := msgp.ReadArrayHeaderBytes(buffer)
	if err != nil {
		return nil, nil, err
	}
	if length != 2 {
		return nil, nil, fmt.Errorf("payload has %d elements, expected 2", length)
	}
	entry, buffer, err := readKind(buffer)
	if err != nil {
		return nil, nil, err
	}
	message := entry.create()
	switch message.(type) {
	case *GroupRequest, *GroupResponse:
		if !allowsContainer {
			return nil, nil, fmt.Errorf("message %T is nested in another", message)
		}
	}
	rest, err := message.UnmarshalMsg(buffer)
	return message, rest, err
}

func readKind(buffer []byte) (entry registration, rest []byte, err error) {
	value, rest, err := msgp.ReadUint8Bytes(buffer)
	entry, found := registrationsByKind[kind(value)]
	if err == nil && !found {
		err = fmt.Errorf("unknown message kind %d", value)
	}
	return entry, rest, err
}

// Encode returns the encoding of a value. It panics if the value contains an unregistered message.
func Encode(value msgp.MarshalSizer) []byte {
	encoded, err := value.MarshalMsg(make([]byte, 0, value.Msgsize()))
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

// Decode parses encoded into value, and rejects trailing bytes. The result does not alias encoded.
func Decode(encoded []byte, value msgp.Unmarshaler) error {
	// Skip proves that every announced array element is present, so allocation is proportional to len(encoded).
	rest, err := msgp.Skip(encoded)
	return decodeScanned(encoded, value, rest, err)
}

// decodeScanned continues after a scan of encoded, whose results are rest and err.
func decodeScanned(encoded []byte, value msgp.Unmarshaler, rest []byte, err error) error {
	if err == nil && len(rest) > 0 {
		err = fmt.Errorf("%d trailing bytes", len(rest))
	}
	if err == nil {
		_, err = value.UnmarshalMsg(encoded)
	}
	if err != nil {
		return NewError(CodeInvalid, "malformed %T: %v", value, err)
	}
	return nil
}
