package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"custody/client"
	"custody/internal/protocol"
)

// discard is a kept copy that the checker has discarded. Its interval begins at the loss of its group, and ends before the listing.
type discard struct {
	interval
	ID string `json:"id"` // The object ID, a dot and the version.
}

// discardKeptCopies does what an administrator does with the versions whose overwrite no survivor knows.
func (e *experiment) discardKeptCopies(ctx context.Context, lostAt time.Duration, groups []client.GroupID) (err error) {
	for _, group := range groups {
		discarded := discard{interval: interval{lostAt, e.history.getNow()}}
		result := e.runCommand(ctx, nil, "recover-group", fmt.Sprint(group), "--discard-all")
		err = errors.Join(err, result.getFailure())
		for decoder := json.NewDecoder(bytes.NewReader(result.stdout)); err == nil && decoder.More(); {
			err = decoder.Decode(&discarded)
			appendTo(e.history, &e.history.Discards, discarded)
		}
	}
	return err
}

// checkDiscards requires that a kept version is not the last one written, and that the rebuilt group has not replaced a recovered version of its object.
func checkDiscards(history *record) []string {
	var violations violationList
	callsByObject := map[string][]operation{}
	for _, call := range history.Operations {
		callsByObject[call.Object.String()] = append(callsByObject[call.Object.String()], call)
	}
	for _, discarded := range history.Discards {
		object, version, _ := strings.Cut(discarded.ID, ".")
		calls := callsByObject[object]
		for _, put := range calls {
			if put.Kind != kindPut || put.Outcome != outcomeOK || put.End > discarded.End {
				continue
			}
			isLast := fmt.Sprint(put.Version) == version &&
				!slices.ContainsFunc(calls, func(other operation) bool {
					isRestore := other.IfVersion != nil && *other.IfVersion == put.Version // It has the interval of its put.
					return other.isWrite() && other.End > put.Start && (other.interval != put.interval || isRestore)
				})
			violations.addIf(isLast, "%s; the recovery did not serve that version", put.describeCall())
			replacesRecovered := slices.ContainsFunc(calls, func(read operation) bool {
				return !read.isWrite() && read.Outcome == outcomeOK && read.Version != 0 && read.Start > discarded.Start && read.End < put.Start &&
					protocol.Position(read.Version).GetGeneration() < protocol.Position(put.Version).GetGeneration()
			})
			violations.addIf(replacesRecovered, "%s; the group still kept version %s", put.describeCall(), version)
		}
	}
	return violations
}
