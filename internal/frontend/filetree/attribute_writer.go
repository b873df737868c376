package filetree

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"

	"custody/client"
	"custody/internal/base/fsutil"
)

// attributePartitionCount is the number of parts in which an export loads its attribute changes, which bounds its memory.
const attributePartitionCount = 256

// attributeChange replaces one line of the attribute file in Directory. An empty Entry removes the line.
type attributeChange struct {
	Directory string
	Entry     attributeEntry
	// KeepsEdits refuses the change if the line has a value that Entry lacks. The line may be its last copy.
	KeepsEdits bool
	// IsMoved removes the line, because Entry is in the attribute file of a bag.
	IsMoved bool
}

// attributeChanges collects the changes of an export, because a listing has the documents of a directory in no order.
type attributeChanges struct {
	mutex      sync.Mutex
	partitions *partitionedPaths
	hasFile    sync.Map // For each directory below the root, whether it or one above it had an attribute file.
}

// recordAttributes notes what the exported entry at path needs in an attribute file. hasExactTime means that the file holds the document's time.
// isNewFile means that any line for path describes another file.
func (j *exporter) recordAttributes(path string, info client.Info, hasExactTime, isNewFile bool) error {
	change := attributeChange{Directory: filepath.Dir(path), Entry: newAttributeEntry(info.Attributes), KeepsEdits: !isNewFile && !j.Overwrite}
	change.Entry.Name = filepath.Base(path)
	if isDirectoryName(info.Name) {
		change.Entry.Name += "/"
	}
	_, hasTime := parseModificationTime(info.Metadata)
	if hasTime && hasExactTime && len(info.Metadata) == 1 && info.ContentType == "" {
		change.Entry.Metadata = nil
	}
	encodingErr := change.Entry.checkEncoding()
	if encodingErr != nil {
		change.Entry = attributeEntry{Name: change.Entry.Name}
	}
	if change.Entry.isEmpty() && !j.hasAttributeFile(change.Directory) {
		return encodingErr
	}
	j.attributes.mutex.Lock()
	defer j.attributes.mutex.Unlock()
	return cmp.Or(addAttributeChange(j.attributes.partitions, change), encodingErr)
}

func addAttributeChange(partitions *partitionedPaths, change attributeChange) error {
	encoded, _ := json.Marshal(change) // Strings cause no error.
	return partitions.addPath(int(crc32.ChecksumIEEE([]byte(change.Directory))%attributePartitionCount), string(encoded))
}

// hasAttributeFile reports whether a line for an entry of directory may exist. That of a bag is further up.
func (j *exporter) hasAttributeFile(directory string) bool {
	hasFile, isKnown := j.attributes.hasFile.Load(directory)
	if !isKnown {
		_, err := j.root.Lstat(filepath.Join(directory, AttributeFileName))
		hasFile = !errors.Is(err, fs.ErrNotExist) || directory != "." && j.hasAttributeFile(filepath.Dir(directory))
		j.attributes.hasFile.Store(directory, hasFile)
	}
	return hasFile.(bool)
}

// writeAttributeFiles applies the recorded changes. It continues after an error, and returns the first.
func (j *exporter) writeAttributeFiles(ctx context.Context) error {
	bagChanges := newPartitionedPaths(attributePartitionCount)
	defer bagChanges.Close()
	err := j.visitAttributeChanges(j.attributes.partitions, func(directory string, changes []attributeChange) error {
		bag, relative := j.findEnclosingBag(directory)
		if bag == "" {
			return j.updateAttributeFile(directory, changes)
		}
		for index, change := range changes {
			changes[index].IsMoved, change.Directory, change.Entry.Name = true, bag, relative+change.Entry.Name
			if err := addAttributeChange(bagChanges, change); err != nil {
				return err
			}
		}
		// An export that did not know of the bag may have left these lines in its payload.
		if _, err := j.root.Lstat(filepath.Join(directory, AttributeFileName)); err != nil || j.isPayloadFile(ctx, directory) {
			return nil //nolint:nilerr // There is no file to update.
		}
		return j.updateAttributeFile(directory, changes)
	})
	return cmp.Or(err, j.visitAttributeChanges(bagChanges, j.updateAttributeFile))
}

// visitAttributeChanges passes the changes of each directory to applyChanges. It continues after an error of that, and returns the first.
func (j *exporter) visitAttributeChanges(partitions *partitionedPaths, applyChanges func(directory string, changes []attributeChange) error) (firstErr error) {
	for index := range attributePartitionCount {
		encodedChanges, err := partitions.readPaths(index)
		if err != nil {
			return err
		}
		changesByDirectory := map[string][]attributeChange{}
		for _, encoded := range encodedChanges {
			var change attributeChange
			if err := json.Unmarshal([]byte(encoded), &change); err != nil {
				return err
			}
			changesByDirectory[change.Directory] = append(changesByDirectory[change.Directory], change)
		}
		for directory, changes := range changesByDirectory {
			if err := applyChanges(directory, changes); err != nil && firstErr == nil {
				firstErr = fmt.Errorf("the content types and metadata of the files in %s are not saved: %w", filepath.Join(j.Directory, directory), err)
			}
		}
	}
	return firstErr
}

// updateAttributeFile keeps the lines of other files, which may come from another export. finishDirectories makes the new name durable.
func (j *exporter) updateAttributeFile(directory string, changes []attributeChange) error {
	defer fsutil.SerializeDirectoryAccess(filepath.Join(j.Directory, directory))()
	path := filepath.Join(directory, AttributeFileName)
	entries, err := readAttributeFile(filepath.Join(j.Directory, path))
	if err != nil {
		return err
	}
	previous := entries.encodeFile()
	var keptNames []string
	for _, change := range changes {
		j.adoptLine(entries, directory, change.Entry.Name)
		switch entry := change.Entry; {
		case change.KeepsEdits && !entries[entry.Name].isContainedIn(client.Attributes{ContentType: entry.ContentType, Metadata: entry.Metadata}):
			keptNames = append(keptNames, entry.Name)
		case entry.isEmpty() || change.IsMoved:
			delete(entries, entry.Name)
		default:
			entries[entry.Name] = entry
		}
	}
	switch contents := entries.encodeFile(); {
	case bytes.Equal(contents, previous):
	case len(entries) == 0:
		err = j.root.Remove(path)
	default:
		err = j.replaceFile(path, contents)
	}
	if err == nil && len(keptNames) > 0 {
		err = fmt.Errorf("%s has other values than the archive for %d files, such as %q: "+
			"pass --overwrite to replace those lines, or store them with 'custody import --overwrite'", AttributeFileName, len(keptNames), slices.Min(keptNames))
	}
	return err
}

func (j *exporter) replaceFile(path string, contents []byte) error {
	temporaryPath := j.id.drawTemporaryPath(path)
	file, err := j.createFile(temporaryPath)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = j.root.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = j.root.Remove(temporaryPath)
	}
	return err
}
