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
	// isNarrowing marks the shallow first pass of a deep scan whose prefix ends within a segment. Witnesses match only
	// whole segments, so a single pass would transfer every record below the parent. The second pass reads the matching directories.
	isNarrowing               bool
	subdirectories            map[string]bool // Nil unless only the names below these are selected.
	listsMarkersAsDirectories bool

	admission sync.Mutex
	capacity  *semaphore.Weighted
	// pageWeight is the weight of the latest page. Names are spread evenly, so it predicts the next page of any group.
	pageWeight  atomic.Int64
	pages       chan []Entry
	directories directorySet
	checker     *CopyChecker // Nil if no holder is asked.

	mutex    sync.Mutex
	failure  error // The first failure that is a finding about its group, and otherwise the first.
	failures map[GroupID]error
}

func (c *Client) newScan(options ListOptions, isShallow bool) *scan {
	s := &scan{
		client: c, options: options, query: protocol.ListRecords{Shallow: isShallow, Holder: options.Holder},
		capacity: semaphore.NewWeighted(maxScanRecordCount), failures: map[GroupID]error{},
		directories: directorySet{bySealed: map[string]*listedDirectory{}},
	}
	if end := strings.LastIndex(options.Prefix, sealing.Separator); end >= 0 {
		s.query.Prefix = c.keys.SelectByName(options.Prefix).SealName(options.Prefix[:end])
	}
	if len(options.Subdirectories) > 0 {
		s.selectSubdirectories(options.Subdirectories)
	} else if !isShallow && options.Prefix != "" && !strings.HasSuffix(options.Prefix, sealing.Separator) {
		s.isNarrowing, s.query.Shallow = true, true
	}
	s.pageWeight.Store(maxPageWeight)
	return s
}

// selectSubdirectories takes names that end in a slash. The witnesses apply the selection unless it is too large for a request.
func (s *scan) selectSubdirectories(names []string) {
	s.subdirectories = map[string]bool{}
	for _, name := range names {
		s.subdirectories[name] = true
		if len(names) <= protocol.MaxSubdirectoryCount {
			sealed := s.client.keys.SelectByName(name).SealName(strings.TrimSuffix(name, sealing.Separator))
			s.query.Subdirectories = append(s.query.Subdirectories, sealed.HashLastSegment())
		}
	}
	slices.Sort(s.query.Subdirectories)
}

func (s *scan) isSelected(name string) bool {
	rest, hasPrefix := strings.CutPrefix(name, s.options.Prefix)
	if !hasPrefix || s.subdirectories == nil {
		return hasPrefix
	}
	end := strings.Index(rest, sealing.Separator)
	return end >= 0 && s.subdirectories[name[:len(s.options.Prefix)+end+1]]
}

// iterateEntries may run once. It includes bucket markers.
func (s *scan) iterateEntries(ctx context.Context, groups []GroupID) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if _, err := s.client.checkListing(s.options.Prefix); err != nil {
			yield(Entry{}, err)
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		if s.options.Stranded || !s.options.RecordsOnly {
			s.checker = s.client.NewCopyChecker(ctx)
		}
		s.pages = make(chan []Entry)
		go func() {
			defer close(s.pages)
			if s.query.Shallow && len(s.query.Prefix) == 0 {
				s.readBuckets(ctx, groups, cancel)
			} else {
				s.readGroups(ctx, groups, cancel)
			}
			if s.isNarrowing {
				s.readMatchingDirectories(ctx, groups, cancel)
			}
		}()
		for page := range s.pages {
			for _, entry := range page {
				if !yield(entry, nil) {
					return
				}
			}
		}
		if s.options.CountsDocuments && s.query.Shallow && !s.isNarrowing {
			for _, entry := range s.directories.listEntries() {
				if !yield(entry, nil) {
					return
				}
			}
		}
		switch s.client.fetchLateKeys(context.WithoutCancel(ctx), s.failure); {
		case s.failure != nil && s.options.ContinueOnError:
			yield(Entry{}, s.describeFailures(len(groups)))
		case s.failure != nil:
			yield(Entry{}, s.failure)
		default:
			if err := s.client.finishListing(s.options.Prefix); err != nil {
				yield(Entry{}, err)
			}
		}
	}
}

// readBuckets takes the collections from the profile, because the archive's key does not open their names.
func (s *scan) readBuckets(ctx context.Context, groups []GroupID, cancel func()) {
	if s.client.keys.GetArchiveKeys().CheckAccess() == nil {
		s.query.Scope = protocol.ArchiveScope
		s.readGroups(ctx, groups, cancel)
		s.query.Scope = ""
	}
	if s.client.session.GetSelf().Role == protocol.RoleAdministrator && s.failure == nil { // Only it gets the keys of later collections.
		if err := s.client.refreshView(ctx); err != nil {
			s.recordFailure(groups[0], err)
		}
	}
	if entries := s.addCollections(); !s.delaysDirectories() {
		if err := s.deliverEntries(ctx, groups[0], entries); err != nil {
			s.recordFailure(groups[0], err)
		}
	}
}

func (s *scan) delaysDirectories() bool { return s.isNarrowing || s.options.CountsDocuments }

// readMatchingDirectories is the second pass of isNarrowing. It spends no second timeout on a group that has not answered the first.
func (s *scan) readMatchingDirectories(ctx context.Context, groups []GroupID, cancel func()) {
	var names []string
	for _, entry := range s.directories.listEntries() {
		names = append(names, entry.Name)
	}
	if len(names) > 0 {
		s.query.Shallow = false
		s.selectSubdirectories(names)
		s.readGroups(ctx, slices.DeleteFunc(slices.Clone(groups), func(group GroupID) bool {
			code := GetCode(s.failures[group])
			return code != CodeOK && code != CodeUnrecovered && code != CodeCorrupt && code != CodeDenied
		}), cancel)
	}
}

// isUnreached reports whether err is no finding about a group: this machine did not reach it, or the scan ended.
func isUnreached(err error) bool {
	return GetCode(err) == CodeUnreachable || errors.Is(err, context.Canceled)
}

func (s *scan) describeFailures(groupCount int) error {
	summary, unreachedCount := fmt.Sprintf("the listing is incomplete in %d of %d groups", len(s.failures), groupCount), 0
	for _, err := range s.failures {
		if isUnreached(err) {
			unreachedCount++
		}
	}
	if unreachedCount > 0 && unreachedCount < len(s.failures) {
		summary += fmt.Sprintf(", of which %d were not reached and may be healthy", unreachedCount)
	}
	return classifyError(GetCode(s.failure), s.failure, "%s", summary)
}

func (s *scan) readGroups(ctx context.Context, groups []GroupID, cancel func()) {
	reportFailure := func(group GroupID, err error) {
		s.recordFailure(group, err)
		if !s.options.ContinueOnError || s.client.CheckLink(err) != nil {
			cancel()
		}
	}
	var workers errgroup.Group
	workers.SetLimit(maxScanGroupCount)
	for _, group := range s.gatherGroups(ctx, groups, reportFailure) {
		workers.Go(func() error {
			if err := s.readGroup(ctx, group); err != nil {
				reportFailure(group, err)
			}
			return nil
		})
	}
	_ = workers.Wait()
}

func (s *scan) recordFailure(group GroupID, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil || isUnreached(s.failure) && !isUnreached(err) {
		s.failure = err
	}
	s.failures[group] = cmp.Or(s.failures[group], err)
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
	entries := s.openPage(page, func(_ ObjectID, err error) { reportUnreadable(err) })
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
	return page, s.deliverEntries(ctx, group, entries)
}

func (s *scan) deliverEntries(ctx context.Context, group GroupID, entries []Entry) error {
	select {
	case s.pages <- entries:
		return nil
	case <-ctx.Done():
		return newInterruptedError(group, ctx.Err())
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

// openPage decrypts the records of a page that have a name. It omits each that it cannot, and passes the error to reportUnreadable,
// with the zero ID for a directory.
func (s *scan) openPage(page *protocol.RecordPage, reportUnreadable func(ObjectID, error)) []Entry {
	entries := make([]Entry, 0, len(page.Records))
	var markers []protocol.SealedName
	for index := range page.Records {
		sealed := &page.Records[index]
		if len(sealed.Name) == 0 {
			continue
		}
		record, isListed, err := s.openListedRecord(sealed)
		switch id := sealed.Label.Object; {
		case GetCode(err) == CodeDenied:
			reportUnreadable(id, err)
		case err != nil:
			reportUnreadable(id, classifyError(CodeCorrupt, err, "object %s cannot be listed, and 'custody rm --object-id %s' deletes it", id, id))
		case isListed && s.listsMarkersAsDirectories && sealing.IsBucketMarker(id):
			markers = append(markers, sealed.Name)
		case isListed:
			entries = append(entries, Entry{Record: record})
		}
	}
	s.client.session.RunEvent(func() {
		for index := range entries {
			s.client.operations.SuggestHolder(entries[index].ObjectID, entries[index].Holder)
		}
	})
	added := s.addDirectories(page.Directories, page.GetDocumentCount, reportUnreadable)
	added = append(added, s.addDirectories(markers, func(int) int { return 0 }, reportUnreadable)...)
	if s.delaysDirectories() {
		return entries
	}
	return append(entries, added...)
}

// openListedRecord omits a record with the name of another object. No read or delete of that name reaches it, so it is no document.
func (s *scan) openListedRecord(sealed *protocol.Record) (record Record, isListed bool, err error) {
	id := sealed.Label.Object
	name, err := s.client.keys.SelectByID(id).OpenName(sealed.Name)
	// A read of a collection compares the sealed name, so none reaches this record. In a bucket the profile may have the wrong key instead.
	if GetCode(err) == CodeCorrupt && id.GetCollection() != protocol.NoCollection {
		s.client.reportWarning("object %s has a malformed name, and is no document: 'custody rm --object-id %[1]s' deletes it", id)
		return Record{}, false, nil
	}
	if err != nil || !s.isSelected(name) {
		return Record{}, false, err
	}
	if s.client.GetObjectID(name) != id {
		if report := s.client.options.ReportWarning; report != nil {
			report(fmt.Sprintf("object %s falsely claims the name %q: 'custody rm --object-id %s' deletes it", id, name, id))
		}
		return Record{}, false, nil
	}
	record, err = s.client.describeRecord(name, sealed)
	return record, err == nil, err
}
