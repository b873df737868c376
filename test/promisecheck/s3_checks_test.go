package main

import (
	"testing"
	"time"
)

func TestS3CheckRejectsWrongAnswers(t *testing.T) {
	first, second := s3Object{Digest: "01"}, s3Object{Digest: "02", HasParts: true}
	newCall := func(kind s3Kind, object s3Object, result outcome) s3Operation {
		return s3Operation{Kind: kind, Object: object, Outcome: result}
	}
	newSwap := func(etag string, result outcome) s3Operation {
		return s3Operation{Kind: s3Complete, Object: second, IfMatch: etag, Outcome: result}
	}
	getFirst, getSecond := newCall(s3Get, first, outcomeOK), newCall(s3Get, second, outcomeOK)
	for description, testCase := range map[string]struct {
		calls   []s3Operation // After a put of first.
		isLegal bool
	}{
		"swap":                       {[]s3Operation{newSwap("01", outcomeOK), getSecond}, true},
		"late unknown write":         {[]s3Operation{newSwap("01", outcomeUnknown), getFirst, getSecond}, true},
		"stale read":                 {[]s3Operation{newSwap("01", outcomeOK), getFirst}, false},
		"ignored condition":          {[]s3Operation{newSwap("03", outcomeOK)}, false},
		"false failure of condition": {[]s3Operation{newSwap("01", outcomePreconditionFailed)}, false},
		"effect of a refusal":        {[]s3Operation{newSwap("01", outcomeRefused), getSecond}, false},
		"omitted name":               {[]s3Operation{newCall(s3List, s3Object{}, outcomeNotFound)}, false},
		"undocumented error":         {[]s3Operation{newCall(s3Head, s3Object{}, outcomeUnclassified)}, false},
		"copy of a deleted object":   {[]s3Operation{newCall(s3Delete, s3Object{}, outcomeOK), newCall(s3Copy, s3Object{}, outcomeOK)}, false},
		"write that applies twice": {[]s3Operation{
			newCall(s3Complete, second, outcomeUnknown), getSecond, newCall(s3Delete, s3Object{}, outcomeOK), getSecond,
		}, false},
	} {
		history := &record{S3Operations: append([]s3Operation{newCall(s3Put, first, outcomeOK)}, testCase.calls...)}
		for index := range history.S3Operations {
			history.S3Operations[index].interval = interval{time.Duration(2 * index), time.Duration(2*index + 1)}
		}
		if violations := checkS3Answers(history); (len(violations) == 0) != testCase.isLegal {
			t.Errorf("%s: violations are %q, expected a legal history: %t", description, violations, testCase.isLegal)
		}
	}
}
