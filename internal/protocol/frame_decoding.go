package protocol

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

const (
	// The lists of a decoded frame may occupy maxExpansionFactor times its size, and minAllocationLimit bytes in any case.
	// An encoder writes every field and stays below that, whereas a struct without fields takes one byte, whatever its size in memory.
	maxExpansionFactor = 16
	minAllocationLimit = 4 << 10
	// maxNestingDepth bounds the stack with which a decoder skips an unknown field.
	maxNestingDepth = 32
)

// DecodeFrame is Decode for an Envelope or a Payload from the network. It refuses one whose lists are out of proportion to its size.
// If a build before c229af4 has sent the message, value receives an Error instead.
func DecodeFrame(encoded []byte, value msgp.Unmarshaler) error {
	return (&frameScanner{}).decodeFrame(encoded, value)
}

// DecodeRequestFrame is DecodeFrame for a connection that carries the requests of sender. Unless sender is a valid peer,
// which also replies and forwards, a message that Authorize denies it is not decoded: value receives an empty one of that type.
func DecodeRequestFrame(encoded []byte, sender Caller, value msgp.Unmarshaler) error {
	if sender.Role == RolePeer && !sender.IsRestricted() {
		return DecodeFrame(encoded, value)
	}
	return (&frameScanner{sender: &sender}).decodeFrame(encoded, value)
}

// frameScanner checks an encoding without allocating.
type frameScanner struct {
	sender         *Caller // Nil if every kind is decoded.
	allocationSize int64   // Of the lists that a decoder would create, in bytes.
	// The input from the start of a denied message, and that after its end. A frame has at most one.
	deniedInput, followingInput []byte
	isObsolete                  bool // A message has fewer fields than baseFieldCounts.
}

func (s *frameScanner) decodeFrame(encoded []byte, value msgp.Unmarshaler) error {
	frameLayout := payloadLayout
	body, _ := value.(*Payload)
	if envelope, isEnvelope := value.(*Envelope); isEnvelope {
		frameLayout, body = envelopeLayout, &envelope.Body
	}
	rest, err := s.scanValue(encoded, frameLayout, 0)
	if limit := max(maxExpansionFactor*int64(len(encoded)), minAllocationLimit); err == nil && s.allocationSize > limit {
		err = fmt.Errorf("the lists of a frame of %d bytes need %d bytes of memory, the limit is %d", len(encoded), s.allocationSize, limit)
	}
	if s.deniedInput != nil {
		encoded = slices.Concat(encoded[:len(encoded)-len(s.deniedInput)], msgp.AppendArrayHeader(nil, 0), s.followingInput)
	}
	if err := decodeScanned(encoded, value, rest, err); err != nil {
		return err
	}
	if s.isObsolete {
		body.Message = errObsoleteRelease
	}
	return nil
}

// scanValue returns the input after one value, and so proves that each announced element is present.
func (s *frameScanner) scanValue(input []byte, valueLayout *layout, depth int) (rest []byte, err error) {
	var length uint32
	switch valueType := msgp.NextType(input); {
	case valueType == msgp.MapType:
		return nil, msgp.TypeError{Method: msgp.ArrayType, Encoded: valueType}
	case valueType != msgp.ArrayType:
		return msgp.Skip(input)
	case depth == maxNestingDepth:
		return nil, fmt.Errorf("arrays are nested more than %d deep", maxNestingDepth)
	}
	if length, input, err = msgp.ReadArrayHeaderBytes(input); err != nil {
		return nil, err
	}
	if valueLayout.isPayload && length == 2 {
		return s.scanMessage(input, depth+1)
	}
	s.isObsolete = s.isObsolete || length < valueLayout.minFieldCount
	s.allocationSize += int64(length) * valueLayout.elementSize
	for index := uint32(0); index < length && err == nil; index++ {
		input, err = s.scanValue(input, valueLayout.getChild(index), depth+1)
	}
	return input, err
}

// scanMessage scans the kind and the message of a Payload or an Operation.
func (s *frameScanner) scanMessage(input []byte, depth int) (rest []byte, err error) {
	entry, input, err := readKind(input)
	if err != nil {
		return nil, err
	}
	if s.sender == nil || entry.mayAdmit(*s.sender) {
		return s.scanValue(input, layoutsByKind[entry.kind], depth)
	}
	rest, err = s.scanValue(input, scalarLayout, depth)
	s.deniedInput, s.followingInput = input, rest
	return rest, err
}

// mayAdmit also admits sender as a revoked one, because its revocation may arrive before Authorize runs.
func (r registration) mayAdmit(sender Caller) bool {
	revoked := Caller{Role: sender.Role, Standing: CredentialRevoked}
	return r.roles&sender.Role != 0 && (r.admitsStanding(sender) || r.admitsStanding(revoked))
}

// layout describes where the encoding of a type makes its decoder allocate a list.
type layout struct {
	isPayload     bool
	fields        []*layout // Of a struct.
	minFieldCount uint32    // Of a message, from baseFieldCounts.
	element       *layout   // Of a slice or an array.
	elementSize   int64     // Of a slice, in bytes.
}

var (
	scalarLayout   = &layout{} // Also that of an unknown field.
	payloadLayout  = &layout{isPayload: true}
	envelopeLayout = newLayout(reflect.TypeFor[Envelope]())
	layoutsByKind  = indexLayouts()
)

func indexLayouts() map[kind]*layout {
	layouts := map[kind]*layout{}
	for messageType, entry := range registrationsByType {
		layouts[entry.kind] = newLayout(messageType.Elem())
		layouts[entry.kind].minFieldCount = baseFieldCounts[messageType.Elem()]
	}
	return layouts
}

func newLayout(valueType reflect.Type) *layout {
	if valueType == reflect.TypeFor[Payload]() || valueType == reflect.TypeFor[Operation]() {
		return payloadLayout
	}
	switch valueType.Kind() {
	case reflect.Struct:
		result := &layout{}
		for field := range valueType.Fields() {
			if field.IsExported() {
				result.fields = append(result.fields, newLayout(field.Type))
			}
		}
		return result
	case reflect.Slice:
		return &layout{element: newLayout(valueType.Elem()), elementSize: int64(valueType.Elem().Size())}
	case reflect.Array:
		return &layout{element: newLayout(valueType.Elem())}
	case reflect.Map, reflect.Pointer, reflect.Interface:
		panic(fmt.Sprintf("a message has a field of type %s, whose allocations DecodeFrame does not bound", valueType))
	default:
		return scalarLayout
	}
}

func (l *layout) getChild(index uint32) *layout {
	switch {
	case l.element != nil:
		return l.element
	case index < uint32(len(l.fields)):
		return l.fields[index]
	default:
		return scalarLayout
	}
}
