package filetree

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/frontend/fixity"
	"custody/internal/protocol"
)

// importedBag is a BagIt bag that is not inside another one. An import stores nothing of a bag that it refuses.
type importedBag struct {
	path string       // The Path of its treeEntry.
	tree *fixity.Tree // Nil if the bag cannot be listed.
	// tagItems has the files outside the payload. They are stored first, because the manifests tell one bag from another.
	tagItems []importItem
	// storedPaths has the form NFC of the Path of each tag item that had a document before the import.
	storedPaths map[string]bool
	// processedPaths has the Path of each tag item that has an outcome.
	processedPaths map[string]bool

	previousFailureCount int64 // That of the import when the walk entered the bag.
	hasFailedItem        atomic.Bool
	isRefused            bool
}

// importedBags has the bags of an import, by their path.
type importedBags map[string]*importedBag

// findBag returns the bag that contains the entry at path, and the path within it. The bag is nil if there is none.
func (bags importedBags) findBag(path string) (_ *importedBag, relative string) {
	for end := 0; len(bags) > 0; {
		if bag := bags[path[:end]]; bag != nil {
			return bag, path[end:]
		}
		length := strings.Index(path[end:], "/")
		if length < 0 {
			break
		}
		end += length + 1
	}
	return nil, ""
}

// isListed reports whether a manifest lists the file at path. The attribute file beside bagit.txt is never a document.
func (bags importedBags) isListed(path string) bool {
	bag, relative := bags.findBag(path)
	return bag != nil && relative != AttributeFileName && bag.tree.IsListed(relative)
}

// readBag returns the files of a bag with their manifests. The result is nil only with an error.
func readBag(ctx context.Context, directory string, reportProblem func(string, error), reportWarning func(string, ...any)) (*fixity.Tree, error) {
	tree, err := fixity.ListTree(ctx, directory, reportProblem)
	if err != nil {
		return nil, err
	}
	return tree, tree.AddBagManifests(AttributeFileName, reportWarning)
}

// readUncheckedBag is readBag without its reports.
func readUncheckedBag(ctx context.Context, directory string) (*fixity.Tree, error) {
	return readBag(ctx, directory, func(string, error) {}, func(string, ...any) {})
}

// enterDirectory validates a bag before the walk visits its files. An error means that the whole tree is an invalid bag.
func (j *importer) enterDirectory(ctx context.Context, path string) error {
	directory := j.getLocalPath(importItem{treeEntry: treeEntry{Path: path}})
	if outer, _ := j.bags.findBag(path); outer != nil || !fixity.IsBag(directory) {
		return nil
	}
	bag := &importedBag{path: path, storedPaths: map[string]bool{}, processedPaths: map[string]bool{}, previousFailureCount: j.countFailures()}
	j.bags[path] = bag
	if j.SkipBagCheck {
		bag.tree, _ = readUncheckedBag(ctx, directory)
		return nil
	}
	err := j.checkBag(ctx, bag, directory)
	if err != nil && path == "" {
		return fmt.Errorf("the bag is not valid, so nothing was stored: %w; pass --skip-bag-check to store it as it is", err)
	} else if err != nil {
		j.refuseBag(ctx, bag, OutcomeFailed, fmt.Errorf("it is not valid: %w; pass --skip-bag-check to store it as it is", err))
	}
	return nil
}

func (j *importer) checkBag(ctx context.Context, bag *importedBag, directory string) (err error) {
	bag.tree, err = readBag(ctx, directory, func(path string, err error) {
		j.tracker.foundCount.Add(1)
		j.tracker.recordFailure(ctx, OutcomeFailed, path, err)
	}, j.tracker.reportWarning)
	if err == nil {
		err = bag.tree.CheckContents(ctx)
	}
	switch {
	case err != nil:
		return err
	case j.countFailures() > bag.previousFailureCount:
		return fmt.Errorf("%s does not match its manifests", directory)
	case bag.tree.IsListed(AttributeFileName):
		return fmt.Errorf("a manifest lists %s beside bagit.txt, which an export rewrites: remove that line", AttributeFileName)
	}
	return nil
}

func (j *importer) countFailures() int64 {
	counts := j.tracker.GetSummary().Counts
	return counts[OutcomeFailed] + counts[OutcomeDifferent]
}

func (j *importer) refuseBag(ctx context.Context, bag *importedBag, outcome Outcome, cause error) {
	if !bag.isRefused {
		bag.isRefused = true
		j.tracker.foundCount.Add(1)
		j.recordFailure(ctx, outcome, importItem{treeEntry: treeEntry{Path: bag.path}}, fmt.Errorf("the bag is not stored, because %w", cause))
	}
}

// checksBags reports whether the import stores a bag only whole, and only under a prefix that has no other. A repair adds no document.
func (j *importer) checksBags() bool { return !j.SkipBagCheck && !j.RepairOnly }

// leaveDirectory follows the entries of a directory.
func (j *importer) leaveDirectory(ctx context.Context, path string) {
	if bag, relative := j.bags.findBag(path); bag != nil && relative == "" && j.checksBags() && j.countFailures() > bag.previousFailureCount {
		j.refuseBag(ctx, bag, OutcomeFailed, errors.New("some of its files cannot be stored: correct them, or pass --skip-bag-check to store the others"))
	}
}

func (j *importer) addTagItem(item importItem) {
	if bag, relative := j.bags.findBag(item.Path); bag != nil && !isDirectoryName(relative) && !fixity.IsPayload(relative) {
		bag.tagItems = append(bag.tagItems, item)
	}
}

// checkBagFile fails if file is not the one that checkBag has compared.
func (j *importer) checkBagFile(item importItem, file *os.File) error {
	if bag, relative := j.bags.findBag(item.Path); bag != nil && !j.SkipBagCheck {
		return bag.tree.CheckUnmodified(relative, file)
	}
	return nil
}

// noteBagFailure takes the failure of an item. An unreadable document has the contents of its file, so it shows no other bag.
func (j *importer) noteBagFailure(item importItem, outcome Outcome) {
	if bag, _ := j.bags.findBag(item.Path); bag != nil && outcome != OutcomeUnreadable {
		bag.hasFailedItem.Store(true)
	}
}

// selectRemainingItem reports whether an item is left after importTagFiles. One of a refused bag no longer counts as found.
func (j *importer) selectRemainingItem(item importItem) bool {
	bag, _ := j.bags.findBag(item.Path)
	if bag == nil || bag.processedPaths[item.Path] {
		return bag == nil
	}
	if bag.isRefused && !item.IsImplied {
		j.tracker.foundCount.Add(-1)
	}
	return !bag.isRefused
}

// tagPhase orders the tag files of a bag. Each phase begins only if the previous ones have succeeded.
type tagPhase uint8

const (
	phaseComparison  tagPhase = iota // The tag files that have documents, so nothing new is stored.
	phaseDeclaration                 // bagit.txt is the only name that all bags have, so its store decides between concurrent imports.
	phaseOtherTags                   // An interrupted import then leaves no payload without its manifests.
	tagPhaseCount
)

func (b *importedBag) getTagPhase(item importItem) tagPhase {
	switch {
	case b.storedPaths[norm.NFC.String(item.Path)]:
		return phaseComparison
	case item.Path == b.path+fixity.DeclarationName:
		return phaseDeclaration
	}
	return phaseOtherTags
}

// getBagDigest returns the BagDigest of the document of item.
func (j *importer) getBagDigest(item importItem) string {
	if bag, relative := j.bags.findBag(item.Path); relative == fixity.DeclarationName && bag.tree != nil {
		return bag.tree.ComputeBagDigest()
	}
	return ""
}

// isOfOtherBag reports whether record is the bagit.txt of another bag than that of item, whose manifests may not be stored yet.
func (j *importer) isOfOtherBag(item importItem, record *client.Record) bool {
	if !j.checksBags() || !record.IsOfOtherBag(j.getBagDigest(item)) {
		return false
	}
	// Other tools amend a bag without its digest. If each manifest has a document, their comparison decides. An overwrite renews the digest.
	bag, _ := j.bags.findBag(item.Path)
	return j.Overwrite || slices.ContainsFunc(bag.tagItems, func(tag importItem) bool {
		return slices.Contains(fixity.ListDefiningTagNames(), strings.TrimPrefix(tag.Path, bag.path)) && bag.getTagPhase(tag) != phaseComparison
	})
}

// importTagFiles refuses each bag whose prefix has another one, and stores the tag files of the others.
func (j *importer) importTagFiles(ctx context.Context) {
	if len(j.bags) == 0 || !j.checksBags() {
		return
	}
	if j.archive.IsWriteOnly() {
		j.inspectBagPrefixes(ctx, j.probeTagDocuments)
	} else {
		j.inspectBagPrefixes(ctx, j.listBagDocuments)
	}
	defer j.detectConcurrentBags(ctx)
	for phase := range tagPhaseCount {
		itemsByGroup := map[client.GroupID][]importItem{}
		for _, bag := range j.bags {
			for _, item := range bag.tagItems {
				if !bag.isRefused && bag.getTagPhase(item) == phase {
					group := j.archive.GetGroup(item.Name)
					itemsByGroup[group], bag.processedPaths[item.Path] = append(itemsByGroup[group], item), true
				}
			}
		}
		groups := slices.Collect(maps.Keys(itemsByGroup))
		concurrency.VisitIndexes(ctx, len(groups), importWorkerCount, func(index int) { j.importGroup(ctx, groups[index], itemsByGroup[groups[index]]) })
		j.flushWriters()
		for _, bag := range j.bags {
			if bag.hasFailedItem.Load() && !bag.isRefused {
				bag.isRefused = true
				j.tracker.reportWarning("the payload of the bag %s is not stored, because one of its tag files is not", j.getLocalPath(importItem{treeEntry: treeEntry{Path: bag.path}}))
			}
		}
	}
}

// detectConcurrentBags refuses each bag whose prefix has gained a manifest of another one, from a client that
// has not stored bagit.txt first, such as an S3 tool. It follows the tag files, and again the payload.
func (j *importer) detectConcurrentBags(ctx context.Context) {
	if len(j.bags) > 0 && j.checksBags() {
		j.inspectBagPrefixes(ctx, j.probeTagDocuments)
	}
}

// inspectBagPrefixes sets storedPaths, and refuses each bag that a document without a file would make invalid.
func (j *importer) inspectBagPrefixes(ctx context.Context, visitNames func(context.Context, func(name string)) error) {
	normalizedBags := importedBags{} // A file may have its document under another spelling.
	for path, bag := range j.bags {
		normalizedBags[norm.NFC.String(path)] = bag
	}
	var mutex sync.Mutex
	visitName := func(name string) {
		_, path := splitName(norm.NFC.String(name), j.Prefix)
		mutex.Lock()
		defer mutex.Unlock()
		switch bag, relative := normalizedBags.findBag(path); {
		case bag == nil || bag.isRefused || isDirectoryName(relative):
		case bag.tree.IsInvalidatedBy(relative):
			j.refuseBag(ctx, bag, OutcomeDifferent, protocol.NewError(client.CodePreconditionFailed,
				"the document %q exists, and is no part of it: choose another prefix, or as a writer remove the documents of the other bag", name))
		case !fixity.IsPayload(relative):
			bag.storedPaths[path] = true
		}
	}
	if err := visitNames(ctx, visitName); err != nil {
		for _, bag := range j.bags {
			j.refuseBag(ctx, bag, OutcomeFailed, fmt.Errorf("its prefix may have another one: %w; retry, or pass --skip-bag-check", err))
		}
	}
}

// listBagDocuments passes at least the names below the prefix of each bag to visitName, concurrently.
func (j *importer) listBagDocuments(ctx context.Context, visitName func(string)) error {
	prefix := j.Prefix
	for _, bag := range j.bags {
		if len(j.bags) == 1 {
			prefix += bag.path
		}
	}
	return concurrency.VisitItems(ctx, make([]struct{}, j.archive.GetGroupCount()), importWorkerCount, func(ctx context.Context, group int, _ struct{}) error {
		_, err := visitRecords(j.listGroup(ctx, client.GroupID(group), listSpellings(prefix)), func(record client.Record) { visitName(record.Name) })
		return err
	})
}

// probeTagDocuments is listBagDocuments for a profile that cannot list. It finds only the tag files of this bag, and those that any bag may have.
func (j *importer) probeTagDocuments(ctx context.Context, visitName func(string)) error {
	names := map[string]bool{}
	for _, bag := range j.bags {
		if bag.isRefused {
			continue
		}
		for _, item := range bag.tagItems {
			names[item.Name] = true
		}
		for _, name := range fixity.ListDefiningTagNames() {
			names[j.Prefix+bag.path+name] = true
		}
	}
	return concurrency.VisitItems(ctx, slices.Collect(maps.Keys(names)), importWorkerCount, func(ctx context.Context, _ int, name string) error {
		exists, err := j.archive.HasRecord(ctx, name)
		if exists {
			visitName(name)
		} else if client.GetCode(err) == client.CodeUnrecovered { // As in a listing. The stores of that group report it.
			return nil
		}
		return err
	})
}
