package simulator

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"

	"github.com/anishathalye/porcupine"

	"custody/internal/protocol"
)

// value stands for the contents of an object. Every store writes a new one. Zero means absent.
type value uint64

func (v value) getDigest() (digest protocol.Digest) {
	binary.BigEndian.PutUint64(digest[:], uint64(v))
	return digest
}

func getValue(digest protocol.Digest) value { return value(binary.BigEndian.Uint64(digest[:])) }

type operationKind string

const (
	kindRead   operationKind = "read"
	kindStore  operationKind = "store"
	kindDelete operationKind = "delete"
)

// result is what a client was told.
type result string

const (
	resultOK                 result = "ok"
	resultNotFound           result = "not found"
	resultPreconditionFailed result = "precondition failed"
	resultRefused            result = "refused" // Nothing changed.
	resultUnknown            result = "unknown" // The write may take effect at any later time.
)

// operation is one client call on one object.
type operation struct {
	kind          operationKind
	object        protocol.ObjectID
	value         value // Written or read.
	isConditional bool
	expected      value

	result               result // resultUnknown while the call is in progress.
	callTick, returnTick int64
}

// history records what clients sent and got back.
type history struct {
	operations []*operation
	lastTick   int64 // Orders calls and returns, also within one instant.
	lastValue  value
}

func (h *history) beginOperation(begun operation) *operation {
	h.lastTick++
	begun.callTick, begun.result = h.lastTick, resultUnknown
	if begun.kind == kindStore {
		h.lastValue++
		begun.value = h.lastValue
	}
	h.operations = append(h.operations, &begun)
	return &begun
}

func (h *history) endOperation(ended *operation, outcome result) {
	h.lastTick++
	ended.result, ended.returnTick = outcome, h.lastTick
}

// applyOperation is the sequential specification of one object.
func applyOperation(current value, op *operation) (isLegal bool, next value) {
	expected, next := resultOK, current
	switch {
	case op.isConditional && op.expected != current:
		expected = resultPreconditionFailed
	case op.kind == kindStore:
		next = op.value
	case current == 0:
		expected = resultNotFound
	case op.kind == kindDelete:
		next = 0
	case op.value != current:
		return false, current
	}
	return op.result == expected || op.result == resultUnknown, next
}

var objectModel = porcupine.Model{
	Init: func() any { return value(0) },
	Step: func(state, input, _ any) (bool, any) { return applyOperation(state.(value), input.(*operation)) },
}

// checkLinearizable checks that the results of each object's operations have a sequential explanation.
func (h *history) checkLinearizable(objects []protocol.ObjectID) error {
	byObject := map[protocol.ObjectID][]porcupine.Operation{}
	for _, op := range h.operations {
		checked := porcupine.Operation{Input: op, Call: op.callTick, Return: op.returnTick}
		if op.result == resultUnknown {
			checked.Return = math.MaxInt64
		}
		if op.result != resultRefused && (op.kind != kindRead || op.result != resultUnknown) {
			byObject[op.object] = append(byObject[op.object], checked)
		}
	}
	for _, object := range objects {
		if !porcupine.CheckOperations(objectModel, byObject[object]) {
			var description strings.Builder
			for _, checked := range byObject[object] {
				fmt.Fprintf(&description, "\n%+v", *checked.Input.(*operation))
			}
			return fmt.Errorf("P1: the history of object %s is not linearizable:%s", object, &description)
		}
	}
	return nil
}
