package protocol

import "github.com/tinylib/msgp/msgp"

// This file has what only peers of FormatBase need. It can be deleted once they are no longer supported.

// AlwaysTrue is a capability flag that peers of FormatBase still check. It is encoded as true, whatever its value.
type AlwaysTrue bool

// MarshalMsg implements msgp.Marshaler.
func (AlwaysTrue) MarshalMsg(buffer []byte) ([]byte, error) {
	return msgp.AppendBool(buffer, true), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (f *AlwaysTrue) UnmarshalMsg(buffer []byte) ([]byte, error) {
	value, rest, err := msgp.ReadBoolBytes(buffer)
	*f = AlwaysTrue(value)
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (AlwaysTrue) Msgsize() int { return msgp.BoolSize }
