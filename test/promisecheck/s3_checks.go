package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"
)

type s3Kind string

const (
	s3Put      s3Kind = "PutObject"
	s3Complete s3Kind = "CompleteMultipartUpload" // Of one part.
	s3Copy     s3Kind = "CopyObject"              // Onto itself.
	s3Delete   s3Kind = "DeleteObject"
	s3Get      s3Kind = "GetObject"
	// HeadObject and a listing may show a placeholder, so only the existence of the name is recorded.
	s3Head s3Kind = "HeadObject"
	s3List s3Kind = "ListObjectsV2"
)

// s3Object is the state of one name. S3 shows no version, so the unique contents stand for it. The zero value means absent.
type s3Object struct {
	Digest   string
	HasParts bool
}

func (o s3Object) getETag() string {
	if digest, _ := hex.DecodeString(o.Digest); o.HasParts {
		return computeDigest(digest) + "-1"
	}
	return o.Digest
}

// s3Operation is one call of an SDK, with all its attempts.
type s3Operation struct {
	interval
	Kind            s3Kind
	Name            string
	Object          s3Object // Sent or received.
	IfMatch         string   `json:",omitempty"`
	RequiresAbsence bool     `json:",omitempty"`
	Outcome         outcome
	Error           string
	IsReplayed      bool `json:",omitempty"` // Two gateway processes have each answered an attempt with a success.
}

func (o *s3Operation) isWrite() bool {
	return slices.Contains([]s3Kind{s3Put, s3Complete, s3Copy, s3Delete}, o.Kind)
}

func (o *s3Operation) describeCall() string {
	return fmt.Sprintf("%s %s %s, If-Match %.8q, requires absence: %t: %s, digest %.8q, %s",
		o.formatBounds(), o.Kind, o.Name, o.IfMatch, o.RequiresAbsence, o.Outcome, o.Object.Digest, o.Error)
}

// applyTo returns the state after the call, and reports false if it cannot have the outcome result in current.
func (o *s3Operation) applyTo(current s3Object, result outcome) (s3Object, bool) {
	exists := current.Digest != ""
	isSatisfied := (!o.RequiresAbsence || !exists) && (o.IfMatch == "" || o.IfMatch == current.getETag())
	switch {
	case result == outcomeNotFound:
		return current, !exists && o.Kind != s3Delete && (o.Object.Digest == "" || o.IfMatch != "")
	case result == outcomePreconditionFailed:
		return current, !isSatisfied
	case o.Kind == s3Put, o.Kind == s3Complete, o.Kind == s3Delete:
		return o.Object, isSatisfied
	case o.Kind == s3Copy:
		return s3Object{Digest: current.Digest}, exists
	}
	return current, exists && (o.Kind != s3Get || o.Object == current)
}

// s3State treats a write of unknown outcome as modelState does: it takes effect only when an answer needs it.
type s3State struct {
	object     s3Object
	openWrites []*s3Operation // Immutable, and sorted by Start.
}

func findS3Successors(state s3State, call *s3Operation) (successors []any) {
	if call.Outcome == outcomeUnknown {
		openWrites := append(slices.Clone(state.openWrites), call)
		slices.SortFunc(openWrites, func(first, second *s3Operation) int { return cmp.Compare(first.Start, second.Start) })
		return []any{s3State{state.object, openWrites}}
	}
	candidates := []s3State{state}
	for chainLength := 0; ; chainLength++ {
		for _, candidate := range candidates {
			if next, isLegal := call.applyTo(candidate.object, call.Outcome); isLegal {
				successors = append(successors, s3State{next, candidate.openWrites})
			}
		}
		if len(successors) > 0 || chainLength == maxOpenWriteChain {
			return successors
		}
		var extended []s3State
		for _, candidate := range candidates {
			for index, write := range candidate.openWrites {
				isInterchangeable := func(earlier *s3Operation) bool { return earlier.Kind == write.Kind && earlier.Object == write.Object }
				if next, isLegal := write.applyTo(candidate.object, outcomeOK); isLegal && !slices.ContainsFunc(candidate.openWrites[:index], isInterchangeable) {
					extended = append(extended, s3State{next, slices.Delete(slices.Clone(candidate.openWrites), index, index+1)})
				}
			}
		}
		candidates = extended
	}
}

var s3Model = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{s3State{}} },
	Step: func(state, call, _ any) []any { return findS3Successors(state.(s3State), call.(*s3Operation)) },
	Equal: func(first, second any) bool {
		a, b := first.(s3State), second.(s3State)
		return a.object == b.object && slices.Equal(a.openWrites, b.openWrites)
	},
}).ToModel()

// checkS3Answers gives each call at most one effect, and a refused call none, whatever its earlier attempts met.
func checkS3Answers(history *record) []string {
	var violations violationList
	stepsByName := map[string][]porcupine.Operation{}
	for index := range history.S3Operations {
		call := &history.S3Operations[index]
		step := porcupine.Operation{Input: call, Call: int64(call.Start), Return: int64(call.End)}
		switch call.Outcome {
		case outcomeUnclassified:
			violations.addIf(true, "%s", call.describeCall())
		case outcomeRefused:
		case outcomeUnknown:
			step.Return = step.Call
			fallthrough
		default:
			stepsByName[call.Name] = append(stepsByName[call.Name], step)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(stepsByName)) {
		steps := stepsByName[name]
		result, info := porcupine.CheckOperationsVerbose(s3Model, steps, searchTimeout)
		if result == porcupine.Ok {
			continue
		}
		var longest []int
		for _, order := range slices.Concat(info.PartialLinearizations()...) {
			if len(order) > len(longest) {
				longest = order
			}
		}
		// The steps are in the order of their ends.
		isOrdered, firstIndex := collectSet(longest), 0
		for isOrdered[firstIndex] && firstIndex < len(steps)-1 {
			firstIndex++
		}
		violations.addIf(true, "%s: the search for an order ended as %s before %s", name, result, steps[firstIndex].Input.(*s3Operation).describeCall())
	}
	return violations
}

// checkS3Coverage fails a run in which checkS3Answers had nothing to evaluate.
func checkS3Coverage(history *record) []string {
	var violations violationList
	for _, kind := range []s3Kind{s3Put, s3Complete, s3Copy, s3Delete, s3Get, s3Head, s3List} {
		isExercised := slices.ContainsFunc(history.S3Operations, func(call s3Operation) bool { return call.Kind == kind && call.Outcome == outcomeOK })
		violations.addIf(!isExercised, "no %s succeeded", kind)
	}
	isReplayed := slices.ContainsFunc(history.S3Operations, func(call s3Operation) bool { return call.IsReplayed })
	violations.addIf(!isReplayed, "no applied S3 write was repeated after a restart of the gateway")
	return violations
}
