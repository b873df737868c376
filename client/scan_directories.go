package client

import (
	"strings"
	"sync"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// directorySet merges the directories that the groups of a shallow scan report.
type directorySet struct {
	mutex    sync.Mutex
	bySealed map[string]*listedDirectory
}

type listedDirectory struct {
	name          string // Empty if the scan does not select it, or cannot decrypt it.
	documentCount int
}

func (d *listedDirectory) getEntry() Entry {
	return Entry{Record: Record{Info: Info{Name: d.name}}, IsDirectory: true, DocumentCount: d.documentCount}
}

// addDirectories returns the selected directories that no earlier page has had. Their entries have no DocumentCount.
func (s *scan) addDirectories(directories []protocol.SealedName, getDocumentCount func(index int) int, reportUnreadable func(ObjectID, error)) (added []Entry) {
	set, keys := &s.directories, s.client.keys.GetArchiveKeys()
	if len(s.query.Prefix) > 0 {
		keys = s.client.keys.SelectByName(s.options.Prefix)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for index, sealed := range directories {
		directory := set.bySealed[string(sealed)]
		if directory == nil {
			directory = &listedDirectory{}
			set.bySealed[string(sealed)] = directory
			switch name, err := keys.OpenName(sealed); {
			case err != nil && len(s.query.Prefix) > 0: // The match of its parent proves the key, so no document is below it.
				s.client.reportWarning("a directory has a malformed name, and 'custody ls' names its objects")
			case err != nil:
				reportUnreadable(ObjectID{}, classifyError(CodeCorrupt, err, "a directory cannot be listed, and 'custody ls' names its objects"))
			case strings.HasPrefix(name, s.options.Prefix):
				directory.name = name + sealing.Separator
				added = append(added, directory.getEntry())
			}
		}
		directory.documentCount += getDocumentCount(index)
	}
	return added
}

// addCollections returns the selected collections. It must not run beside addDirectories.
func (s *scan) addCollections() (added []Entry) {
	names, _ := s.client.keys.ListCollectionNames()
	for _, name := range names {
		if strings.HasPrefix(name, s.options.Prefix) {
			directory := &listedDirectory{name: name + sealing.Separator}
			s.directories.bySealed[string(s.client.keys.SelectByName(name).SealName(name))] = directory
			added = append(added, directory.getEntry())
		}
	}
	return added
}

// listEntries must not run beside addDirectories.
func (d *directorySet) listEntries() (entries []Entry) {
	for _, directory := range d.bySealed {
		if directory.name != "" {
			entries = append(entries, directory.getEntry())
		}
	}
	return entries
}
