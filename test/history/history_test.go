package history

import (
	"errors"
	"testing"

	"custody/client"
)

func TestCheckClassifiesHistories(t *testing.T) {
	const name = "bucket/key"
	for description, test := range map[string]struct {
		record  func(*Recorder)
		isLegal bool
	}{
		"read during a put": {isLegal: true, record: func(r *Recorder) {
			finish := r.BeginPut(name, "new")
			r.BeginGet(name)("old", nil)
			r.BeginGet(name)("new", nil)
			finish(nil)
		}},
		"unknown put lands late": {isLegal: true, record: func(r *Recorder) {
			r.BeginPut(name, "new")(client.ErrOutcomeUnknown)
			r.BeginGet(name)("old", nil)
			r.BeginGet(name)("new", nil)
		}},
		"stale read": {record: func(r *Recorder) {
			r.BeginPut(name, "new")(nil)
			r.BeginGet(name)("old", nil)
		}},
		"refused put takes effect": {record: func(r *Recorder) {
			r.BeginPut(name, "new")(client.ErrRefused)
			r.BeginGet(name)("new", nil)
		}},
		"false not found": {record: func(r *Recorder) { r.BeginGet(name)("", client.ErrNotFound) }},
		"one document deleted twice": {record: func(r *Recorder) {
			r.BeginDelete(name)(nil)
			r.BeginDelete(name)(nil)
		}},
		"unread unknown put allows one further delete": {isLegal: true, record: func(r *Recorder) {
			r.BeginPut(name, "new")(client.ErrOutcomeUnknown)
			r.BeginDelete(name)(nil)
			r.BeginDelete(name)(nil)
		}},
		"unread unknown put allows no earlier delete": {record: func(r *Recorder) {
			r.BeginDelete(name)(nil)
			r.BeginDelete(name)(nil)
			r.BeginPut(name, "new")(client.ErrOutcomeUnknown)
		}},
		"unknown delete lands late": {isLegal: true, record: func(r *Recorder) {
			r.BeginDelete(name)(client.ErrOutcomeUnknown)
			r.BeginPut(name, "new")(nil)
			r.BeginGet(name)("", client.ErrNotFound)
		}},
		"unknown delete lands twice": {record: func(r *Recorder) {
			r.BeginDelete(name)(client.ErrOutcomeUnknown)
			r.BeginGet(name)("", client.ErrNotFound)
			r.BeginPut(name, "new")(nil)
			r.BeginGet(name)("", client.ErrNotFound)
		}},
		"stale read among many unknown writes": {record: func(r *Recorder) {
			for range 100 {
				r.BeginPut(name, "unread")(client.ErrOutcomeUnknown)
			}
			r.BeginPut(name, "new")(nil)
			r.BeginGet(name)("old", nil)
		}},
		"undocumented error": {record: func(r *Recorder) { r.BeginGet(name)("", errors.New("unclassified")) }},
	} {
		recorder := NewRecorder()
		recorder.BeginPut(name, "old")(nil)
		test.record(recorder)
		if err := recorder.Check(); (err == nil) != test.isLegal {
			t.Errorf("%s: Check returned %v, expected legality %t", description, err, test.isLegal)
		}
	}
}
