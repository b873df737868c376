package filetree

import (
	"context"
	"path/filepath"
	"strings"
	"sync"

	"custody/client"
	"custody/internal/frontend/fixity"
)

// Every file in the payload of a bag must be listed. The attributes of all files of a bag are therefore in the attribute file
// beside its bagit.txt, where BagIt permits unlisted files. A document further down may have the name of an attribute file.

// exportedBags finds the bags of an export. Only the listing modifies the first two maps, and nothing reads them before it has ended.
type exportedBags struct {
	listedDirectories    map[string]bool // Those with a document bagit.txt.
	attributeDirectories map[string]bool // Those with a document that has the name of an attribute file.
	outermostBags        sync.Map        // The result of findBag for each directory.
	// trees has the bags whose manifests isPayloadFile has read. Nil if they are unreadable.
	trees map[string]*fixity.Tree
}

func newExportedBags() *exportedBags {
	return &exportedBags{listedDirectories: map[string]bool{}, attributeDirectories: map[string]bool{}, trees: map[string]*fixity.Tree{}}
}

func hasAttributeFileName(path string) bool {
	return strings.EqualFold(filepath.Base(path), AttributeFileName)
}

// noteListedDocument reports whether the export of a document depends on the rest of the listing.
func (j *exporter) noteListedDocument(record client.Record) (mustWait bool) {
	path := filepath.FromSlash(record.Name[len(j.Prefix):])
	if filepath.Base(path) == fixity.DeclarationName {
		j.bags.listedDirectories[filepath.Dir(path)] = true
	} else if mustWait = hasAttributeFileName(path); mustWait {
		j.bags.attributeDirectories[filepath.Dir(path)] = true
	}
	return mustWait
}

// findBag returns the outermost bag that is directory or contains it, or the empty string. Both are paths below root.
func (j *exporter) findBag(directory string) (bag string) {
	if known, isKnown := j.bags.outermostBags.Load(directory); isKnown {
		return known.(string)
	}
	if directory != "." {
		bag = j.findBag(filepath.Dir(directory))
	}
	if bag == "" && (j.bags.listedDirectories[directory] || fixity.IsBag(filepath.Join(j.Directory, directory))) {
		bag = directory
	}
	j.bags.outermostBags.Store(directory, bag)
	return bag
}

// findEnclosingBag is findBag, but returns the empty string for the bag itself. relative has slashes, and ends in one.
func (j *exporter) findEnclosingBag(directory string) (bag, relative string) {
	if bag = j.findBag(directory); bag == "" || bag == directory {
		return "", ""
	}
	relative, _ = filepath.Rel(bag, directory) // findBag has derived one from the other.
	return bag, filepath.ToSlash(relative) + "/"
}

// isPayloadFile reports whether the attribute file of a directory in a bag may belong to that bag, and not to an earlier export.
func (j *exporter) isPayloadFile(ctx context.Context, directory string) bool {
	bag, relative := j.findEnclosingBag(directory)
	if j.bags.attributeDirectories[directory] {
		return true
	}
	tree, isRead := j.bags.trees[bag]
	if !isRead {
		var err error
		if tree, err = readUncheckedBag(ctx, filepath.Join(j.Directory, bag)); err != nil {
			tree = nil
		}
		j.bags.trees[bag] = tree
	}
	return tree == nil || tree.IsListed(relative+AttributeFileName)
}
