package filetree

import (
	"cmp"
	"context"
	"encoding/json"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"custody/client"
	"custody/internal/base/concurrency"
)

// importItem is a file or directory, and the name of its document.
type importItem struct {
	treeEntry
	Name string
}

// encodeItem saves the time of JSON for an ordinary file, which its path describes. No path begins with a slash.
func (j *importer) encodeItem(item importItem) string {
	if item.Name == j.Prefix+item.Path && item.Attributes.isEmpty() && !item.IsImplied {
		return item.Path
	}
	encoded, _ := json.Marshal(item) // Strings cause no error.
	return "/" + string(encoded)
}

func (j *importer) readItems(partitions *partitionedPaths, group int) ([]importItem, error) {
	encodedItems, err := partitions.readPaths(group)
	items := make([]importItem, len(encodedItems))
	for index, encoded := range encodedItems {
		if text, isJSON := strings.CutPrefix(encoded, "/"); !isJSON {
			items[index] = importItem{treeEntry{Path: encoded}, j.Prefix + encoded}
		} else if err := json.Unmarshal([]byte(text), &items[index]); err != nil {
			return nil, err
		}
	}
	return items, err
}

// collectItems sorts the entries of the tree by witness group, so that batches are full.
func (j *importer) collectItems(ctx context.Context, partitions *partitionedPaths) error {
	getSpellings := sync.OnceValue(func() *storedSpellings { return j.listStoredSpellings(ctx) })
	walk := walker{root: j.Directory, skipsLinks: j.SkipLinks, tracker: j.tracker, isDocument: j.bags.isListed}
	walk.onDirectory = func(path string) error { return j.enterDirectory(ctx, path) }
	walk.onEntry = func(entry treeEntry) error {
		if isDirectoryName(entry.Path) {
			defer j.leaveDirectory(ctx, entry.Path)
		}
		j.Metadata.applyRow(&entry)
		item := importItem{entry, j.Prefix + entry.Path}
		err := client.ValidateName(item.Name)
		switch {
		case entry.IsImplied && (err != nil || !j.RepairOnly): // An S3 tool may have stored a marker for it, which can be lost.
			return nil
		case err != nil && entry.Path == "":
			j.tracker.reportWarning("the content type and metadata of %s itself are not stored, because a bucket has none", j.Directory)
			return nil
		case err == nil && hasOtherSpellings(item.Name):
			item.Name, err = getSpellings().claimName(j.archive, entry.Path)
		}
		switch {
		case client.GetCode(err) == client.CodePreconditionFailed:
			walk.recordFailure(ctx, OutcomeDifferent, entry.Path, err)
		case err != nil:
			walk.recordFailure(ctx, OutcomeFailed, entry.Path, err)
		default:
			if !entry.IsImplied {
				j.tracker.foundCount.Add(1)
			}
			j.addTagItem(item)
			return partitions.addPath(int(j.archive.GetGroup(item.Name)), j.encodeItem(item))
		}
		return nil
	}
	return cmp.Or(walk.walkTree(ctx), j.Metadata.checkAllRowsUsed(j.Directory))
}

// storedSpellings is a listing of the names below a prefix that have other spellings. Each spelling of a name is in another group.
type storedSpellings struct {
	index       *spellingIndex
	groupErrors []error // By group. Nil if the group has listed its names.
}

func (j *importer) listStoredSpellings(ctx context.Context) *storedSpellings {
	stored := &storedSpellings{index: newSpellingIndex(j.Directory, j.Prefix), groupErrors: make([]error, j.archive.GetGroupCount())}
	if j.archive.IsWriteOnly() {
		j.probeSpellings(ctx, stored)
		return stored
	}
	var mutex sync.Mutex
	addRecord := func(record client.Record) {
		mutex.Lock()
		defer mutex.Unlock()
		stored.index.addName(record.Name)
	}
	// A dead link ends the listing, because each remaining group would wait for its own timeout.
	err := concurrency.VisitItems(ctx, stored.groupErrors, importWorkerCount, func(ctx context.Context, group int, _ error) error {
		_, err := visitRecords(j.listGroup(ctx, client.GroupID(group), listSpellings(j.Prefix)), addRecord)
		stored.groupErrors[group] = err
		return j.archive.CheckLink(err)
	})
	if err != nil {
		for group := range stored.groupErrors {
			stored.groupErrors[group] = err
		}
	}
	return stored
}

// probeSpellings fills stored for a profile that cannot list. It asks for the usual spellings of each entry of the tree that has several.
func (j *importer) probeSpellings(ctx context.Context, stored *storedSpellings) {
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(importWorkerCount)
	probeName := func(name string) {
		group := j.archive.GetGroup(name)
		mutex.Lock()
		hasFailed := stored.groupErrors[group] != nil // Each further name would wait for its own timeout.
		mutex.Unlock()
		if hasFailed {
			return
		}
		exists, err := j.archive.HasRecord(ctx, name)
		mutex.Lock()
		defer mutex.Unlock()
		if exists {
			stored.index.addName(name)
		} else if linkErr := j.archive.CheckLink(err); linkErr != nil {
			stored.groupErrors = slices.Repeat([]error{linkErr}, len(stored.groupErrors))
		} else if err != nil && client.GetCode(err) != client.CodeUnrecovered {
			stored.groupErrors[group] = err
		}
	}
	// The walk of the import reports each error.
	_ = filepath.WalkDir(j.Directory, func(path string, entry fs.DirEntry, _ error) error {
		relative, _ := filepath.Rel(j.Directory, path)
		if relative = filepath.ToSlash(relative); entry != nil && entry.IsDir() {
			relative = strings.TrimPrefix(relative+"/", "./")
		}
		if !hasOtherSpellings(j.Prefix + relative) {
			return ctx.Err()
		}
		for _, prefix := range listSpellings(j.Prefix) {
			for _, spelling := range listSpellings(relative) {
				if client.ValidateName(prefix+spelling) == nil {
					workers.Go(func() error {
						probeName(prefix + spelling)
						return nil
					})
				}
			}
		}
		return ctx.Err()
	})
	_ = workers.Wait() // A worker returns no error.
}

// claimName is that of the index, but fails if a group that may have the document has not answered.
// Only the groups of the usual spellings count, so that one unavailable group does not stop every such file.
func (s *storedSpellings) claimName(archive *client.Client, relative string) (string, error) {
	if name := s.index.prefix + relative; !s.index.containsName(name) {
		for _, spelling := range listSpellings(name) {
			if err := s.groupErrors[archive.GetGroup(spelling)]; err != nil {
				return "", err
			}
		}
	}
	return s.index.claimName(relative)
}
