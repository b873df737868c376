package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"custody/internal/access/sealing"
	"custody/internal/network/fanout"
	"custody/internal/protocol"
)

const (
	// maxScanGroupCount bounds the groups that a scan reads or probes at a time.
	maxScanGroupCount = 1024
	// maxScanRecordCount bounds the records in pages that are requested or wait for the consumer.
	maxScanRecordCount = 32768
	// minPageWeight and maxPageWeight keep the number of such pages between 16 and 256.
	minPageWeight = maxScanRecordCount / 256
	maxPageWeight = maxScanRecordCount / 16
)

// scan reads the pages of many groups concurrently and decrypts them.
type scan struct {
	client  *Client
	options ListOptions
	query   protocol.ListRecords

	admission sync.Mutex
	capacity  *semaphore.Weighted
	// pageWeight is the weight of the latest page. Names are spread evenly, so it predicts the next page of any group.
	pageWeight  atomic.Int64
	pages       chan []Entry
	directories sync.Map     // The sealed names, as strings, of the directories that were yielded.
	checker     *CopyChecker // Nil if no holder is asked.

	mutex          sync.Mutex
	failure        error // The first failure that is a finding about its group, and otherwise the first.
	unreachedCount int   // The part of failureCount that is no finding about a group: this machine did not reach it, or the scan ended.
	failureCount   int
}

func (c *Client) newScan(options ListOptions, isShallow bool) *scan {
	s := &scan{
		client: c, options: options, query: protocol.ListRecords{Shallow: isShallow, Holder: options.Holder},
		capacity: semaphore.NewWeighted(maxScanRecordCount), pages: make(chan []Entry),
	}
	if end := strings.LastIndex(options.Prefix, sealing.Separator); end >= 0 {
		s.query.Prefix = c.keys.SelectByName(options.Prefix).SealName(options.Prefix[:end])
	}
	s.pageWeight.Store(maxPageWeight)
	return s
}

// iterateEntries may run once. It includes bucket markers.
func (s *scan) iterateEntries(ctx context.Context, groups []GroupID) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if s.options.Stranded || !s.options.RecordsOnly {
			s.checker = s.client.NewCopyChecker(ctx)
		}
		go s.readGroups(ctx, groups, cancel)
		for page := range s.pages {
			for _, entry := range page {
				if !yield(entry, nil) {
					return
				}
			}
		}
		switch {
		case s.failureCount > 0 && s.options.ContinueOnError:
			yield(Entry{}, s.describeFailures(len(groups)))
		case s.failureCount > 0:
			yield(Entry{}, s.failure)
		}
	}
}

func (s *scan) describeFailures(groupCount int) error {
	summary := fmt.Sprintf("the listing is incomplete in %d of %d groups", s.failureCount, groupCount)
	if s.unreachedCount > 0 && s.unreachedCount < s.failureCount {
		summary += fmt.Sprintf(", of which %d were not reached and may be healthy", s.unreachedCount)
	}
	return classifyError(GetCode(s.failure), s.failure, "%s", summary)
}

func (s *scan) readGroups(ctx context.Context, groups []GroupID, cancel func()) {
	defer close(s.pages)
	var workers errgroup.Group
	workers.SetLimit(maxScanGroupCount)
	for _, group := range groups {
		workers.Go(func() error {
			if err := s.readGroup(ctx, group); err != nil {
				s.recordFailure(err)
				if !s.options.ContinueOnError || s.client.CheckLink(err) != nil {
					cancel()
				}
			}
			return nil
		})
	}
	_ = workers.Wait()
}

func (s *scan) recordFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnreached := GetCode(err) == CodeUnreachable || errors.Is(err, context.Canceled)
	if s.failure == nil || !isUnreached && s.unreachedCount == s.failureCount {
		s.failure = err
	}
	s.failureCount++
	if isUnreached {
		s.unreachedCount++
	}
}

func (s *scan) readGroup(ctx context.Context, group GroupID) error {
	if s.options.ContinueOnError {
		// An unavailable group waits for its timeout here, where it holds no capacity that others need.
		_, err := callGroupInTurn[*protocol.RecordPage](ctx, s.client, fanout.QueueGroups, group, protocol.NewMajorityProbe(), s.client.options.Timeout)
		if err != nil {
			return err
		}
	}
	return s.readPages(ctx, group, s.query)
}

// readPages passes all matching records to the consumer.
func (s *scan) readPages(ctx context.Context, group GroupID, query protocol.ListRecords) error {
	var incomplete error
	for {
		page, err := s.readPage(ctx, group, query, func(err error) { incomplete = cmp.Or(incomplete, err) })
		if err != nil {
			return err
		}
		switch {
		case page.IsRecovering():
			incomplete = newRecoveringError(group)
		case page.Incomplete:
			incomplete = protocol.NewError(CodeUnrecovered, "group %d cannot list %d objects whose stores it may have lost, "+
				"until the administrator has resolved them with 'custody recover-group %[1]d' as 'custody status' says", group, page.KeptObjectCount)
		case incomplete == nil:
			incomplete = checkNames(group, page.Records)
		}
		if !page.HasMore {
			return incomplete
		}
		query.Start = page.Next
	}
}

func (s *scan) readPage(ctx context.Context, group GroupID, query protocol.ListRecords, reportUnreadable func(error)) (*protocol.RecordPage, error) {
	weight, err := s.acquireCapacity(ctx)
	if err != nil {
		return nil, newInterruptedError(group, err)
	}
	defer s.capacity.Release(weight)
	_, finishDownload := s.client.windows.pages.startDownload(ctx)
	page, err := callGroup[*protocol.RecordPage](ctx, s.client, group, &query, s.client.options.Timeout)
	if finishDownload(); err != nil {
		return nil, err
	}
	s.pageWeight.Store(min(max(int64(len(page.Records)+len(page.Directories)), minPageWeight), maxPageWeight))
	s.readMissingNames(ctx, page)
	entries := s.openPage(page, reportUnreadable)
	if len(entries) == 0 {
		return page, nil
	}
	if entries = s.checkEntries(entries); ctx.Err() != nil {
		return nil, newInterruptedError(group, ctx.Err()) // The interruption is not the holders' fault.
	}
	if s.client.lifetime.Err() != nil {
		return nil, errClosed
	}
	if isUnconfirmed := func(entry Entry) bool { return entry.Damage == CodeHolderUnreachable }; s.checker != nil && slices.ContainsFunc(entries, isUnconfirmed) {
		if err := s.checker.getLinkError(); err != nil {
			return nil, err
		}
	}
	select {
	case s.pages <- entries:
		return page, nil
	case <-ctx.Done():
		return nil, newInterruptedError(group, ctx.Err())
	}
}

// checkEntries completes the Damage of entries, and returns those that the options select.
func (s *scan) checkEntries(entries []Entry) []Entry {
	if s.checker == nil {
		return entries
	}
	records := make([]*Record, 0, len(entries))
	for index := range entries {
		if entry := &entries[index]; !entry.IsDirectory && !sealing.IsBucketMarker(entry.ObjectID) {
			records = append(records, &entry.Record)
		}
	}
	s.checker.CheckRecords(records)
	return slices.DeleteFunc(entries, func(entry Entry) bool { return s.options.Stranded && entry.Damage == CodeOK })
}

// acquireCapacity admits one caller at a time, so that each uses the latest pageWeight.
func (s *scan) acquireCapacity(ctx context.Context) (weight int64, err error) {
	s.admission.Lock()
	defer s.admission.Unlock()
	weight = s.pageWeight.Load()
	return weight, s.capacity.Acquire(ctx, weight)
}

func newRecoveringError(group GroupID) error {
	return protocol.NewError(CodeUnrecovered, "group %d was rebuilt and cannot confirm that its list of names is complete", group)
}

func newInterruptedError(group GroupID, cause error) error {
	return classifyError(CodeUnreachable, cause, "group %d was not listed", group)
}

// checkNames reports the first record that has no name. It may belong to a listing with any prefix.
func checkNames(group GroupID, records []protocol.Record) error {
	for index := range records {
		if id := records[index].Label.Object; len(records[index].Name) == 0 {
			return protocol.NewError(CodeUnrecovered, "object %s has had no name since a recovery, and its header was not read: "+
				"retry once its holder runs, or run 'custody recover-group %d'; only if the copy is lost or corrupt, 'custody rm --object-id %s' deletes the document", id, group, id)
		}
	}
	return nil
}

// openPage decrypts the records of a page that have a name. It omits each that it cannot, and passes the error to reportUnreadable.
func (s *scan) openPage(page *protocol.RecordPage, reportUnreadable func(error)) []Entry {
	entries := make([]Entry, 0, len(page.Records))
	for index := range page.Records {
		sealed := &page.Records[index]
		if len(sealed.Name) == 0 {
			continue
		}
		record, isListed, err := s.openListedRecord(sealed)
		if id := sealed.Label.Object; err != nil {
			reportUnreadable(classifyError(CodeCorrupt, err, "object %s cannot be listed, and 'custody rm --object-id %s' deletes it", id, id))
		} else if isListed {
			entries = append(entries, Entry{Record: record})
		}
	}
	s.client.session.RunEvent(func() {
		for index := range entries {
			s.client.operations.SuggestHolder(entries[index].ObjectID, entries[index].Holder)
		}
	})
	return s.appendDirectories(entries, page.Directories, reportUnreadable)
}

// openListedRecord omits a record with the name of another object. No read or delete of that name reaches it, so it is no document.
func (s *scan) openListedRecord(sealed *protocol.Record) (record Record, isListed bool, err error) {
	name, err := s.client.keys.SelectByID(sealed.Label.Object).OpenName(sealed.Name)
	if err != nil || !strings.HasPrefix(name, s.options.Prefix) {
		return Record{}, false, err
	}
	if id := sealed.Label.Object; s.client.GetObjectID(name) != id {
		if report := s.client.options.ReportWarning; report != nil {
			report(fmt.Sprintf("object %s falsely claims the name %q: 'custody rm --object-id %s' deletes it", id, name, id))
		}
		return Record{}, false, nil
	}
	record, err = s.client.openRecord(name, sealed)
	return record, err == nil, err
}

func (s *scan) appendDirectories(entries []Entry, directories []protocol.SealedName, reportUnreadable func(error)) []Entry {
	for _, sealed := range directories {
		if _, isYielded := s.directories.LoadOrStore(string(sealed), nil); isYielded {
			continue
		}
		name, err := s.client.keys.SelectByName(s.options.Prefix).OpenName(sealed)
		if err != nil {
			reportUnreadable(classifyError(CodeCorrupt, err, "a directory cannot be listed, and 'custody ls' names its objects"))
		} else if strings.HasPrefix(name, s.options.Prefix) {
			entries = append(entries, Entry{Record: Record{Info: Info{Name: name + sealing.Separator}}, IsDirectory: true})
		}
	}
	return entries
}
