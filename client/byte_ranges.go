package client

import (
	"fmt"
	"strings"
)

// maxNamedRangeCount bounds the ranges in a message.
const maxNamedRangeCount = 20

// ByteRange is a part of a document.
type ByteRange struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// String returns the first and the last byte, as in the header Range of HTTP.
func (r ByteRange) String() string { return fmt.Sprintf("%d-%d", r.Offset, r.Offset+r.Length-1) }

// RangeError is the cause, for errors.As, with which only some chunks of a large document fail. A Get of other bytes may succeed.
type RangeError struct {
	Ranges []ByteRange // In ascending order.
	cause  error
}

// newRangeError returns cause itself if that is nil, or concerns the whole version.
func newRangeError(ranges []ByteRange, cause error) error {
	if cause == nil || GetCode(cause) == CodeSuperseded {
		return cause
	}
	return &RangeError{ranges, cause}
}

func (e *RangeError) Error() string {
	var named []string
	for _, byteRange := range e.Ranges[:min(len(e.Ranges), maxNamedRangeCount)] {
		named = append(named, byteRange.String())
	}
	if omittedCount := len(e.Ranges) - len(named); omittedCount > 0 {
		named = append(named, fmt.Sprintf("and %d further ranges, which 'custody stat --json' lists,", omittedCount))
	}
	return fmt.Sprintf("bytes %s cannot be read: %v", strings.Join(named, ", "), e.cause)
}

func (e *RangeError) Unwrap() error { return e.cause }

// rangeDamage collects the failures of the chunks of one version, in ascending order.
type rangeDamage struct {
	ranges []ByteRange
	cause  error // The end of the version, or else the first loss, or else the first failure.
}

// addFailure ignores a nil failure, and joins adjacent ranges.
func (d *rangeDamage) addFailure(failed ByteRange, failure error) {
	if failure == nil {
		return
	}
	if last := len(d.ranges) - 1; last >= 0 && d.ranges[last].Offset+d.ranges[last].Length == failed.Offset {
		d.ranges[last].Length += failed.Length
	} else {
		d.ranges = append(d.ranges, failed)
	}
	if code := GetCode(failure); d.cause == nil || code == CodeSuperseded || IsLoss(code) && mayBeTransient(d.cause) {
		d.cause = failure
	}
}
