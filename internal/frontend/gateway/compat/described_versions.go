package compat

import (
	"hash/maphash"
	"sync"
	"time"

	"custody/client"
	"custody/internal/frontend/gateway/listing"
)

// rclone obtains the size and ETag of an object before it reads it, but resumes a broken download with a bare Range.
// The gateway may not have seen the break: it may have restarted, or the connection may have lost the sent bytes. So it
// serves rclone a range of a recent version only if that is the last version that this process has described to it.
// That includes the first range, because rclone reads a large object as concurrent ranges.
//
// A managed transfer of boto3 or the aws CLI also looks an object up first. After a break it requests the whole object again,
// and writes it over the partial one. So only its first download after a lookup may have a recent version that was not described.
//
// s3fs looks an object up when it opens it, and then requests any range of it without a condition.

// recentVersionAge exceeds the time from an overwrite until the resumption of a download, including the skew of clocks.
const recentVersionAge = time.Hour

// description identifies an object, and the caller to which a response has described it.
type description struct {
	caller callerID
	name   string
}

// describedVersion identifies contents by their ETag, so that a store of the same contents interrupts no download.
type describedVersion struct {
	version    client.Version
	etagHash   uint64        // Zero if the caller may have either of two versions.
	recordedAt time.Duration // Since clockOrigin, because a time.Time would double the size.
}

var clockOrigin = time.Now()

// descriptionTable has the recent descriptions. The zero value is ready for use.
type descriptionTable struct {
	mutex sync.Mutex // Guards versions.
	// versions has only the latest one for each caller and name, because an overwrite may restore earlier contents.
	versions     recentMap[uint64, describedVersion]
	placeholders recentSet[string] // ETags.
	// unreadNames has each name that botocore has looked up since its last managed download of it.
	unreadNames recentSet[description]
}

func newDescription(caller callerID, name string) description {
	if caller.isBotocore() {
		caller = callerID{address: caller.address, userAgent: "Botocore"} // Its user agent differs from call to call.
	}
	return description{caller, name}
}

// recordLookup takes a version that HeadObject states.
func (t *descriptionTable) recordLookup(request *Request, info *client.Info) {
	t.recordVersion(request, info)
	t.markUnread(request.caller, info.Name)
}

// recordEntry takes a version that a listing states.
func (t *descriptionTable) recordEntry(request *Request, name string, entry listing.Entry) {
	attributes := client.Attributes{CustomETag: entry.ETag, ModifiedAt: time.UnixMilli(entry.ModifiedAt)}
	t.recordVersion(request, &client.Info{Name: name, Version: client.Version(entry.Version), Attributes: attributes})
	t.markUnread(request.caller, name)
}

func (t *descriptionTable) markUnread(caller callerID, name string) {
	if caller.isBotocore() {
		t.unreadNames.addKey(newDescription(caller, name))
	}
}

// recordStore takes a version that the call has stored. s3fs goes on reading an open file after its flush.
func (t *descriptionTable) recordStore(request *Request, info *client.Info) {
	if request.caller.isS3fs() {
		t.recordVersion(request, info)
	}
}

func (t *descriptionTable) recordDownload(request *Request, info *client.Info) {
	if caller := request.caller; caller.isRclone() || caller.isS3fs() || caller.isManagedTransfer {
		t.recordVersion(request, info)
		t.unreadNames.deleteKey(newDescription(caller, info.Name))
	}
}

// recordVersion replaces the latest description, unless info is from a snapshot that is older than it.
// After a call that the description of a later version has overtaken, the caller may be reading either, so neither matches.
func (t *descriptionTable) recordVersion(request *Request, info *client.Info) {
	caller := request.caller
	if !caller.isRclone() && !caller.isBotocore() && !caller.isS3fs() {
		return
	}
	key := maphash.Comparable(setSeed, newDescription(caller, info.Name))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest, exists := t.versions.findValue(key)
	described := describedVersion{info.Version, maphash.String(setSeed, info.GetETag()), time.Since(clockOrigin)}
	switch isOlder := info.Version < latest.version; {
	case request.Operation == ListObjects && (isOlder || !exists && !isRecentVersion(info)): // Old entries of a listing would displace all others.
		return
	case isOlder && latest.recordedAt >= request.startedAt.Sub(clockOrigin): // A later call has an older version only after a recovery.
		if described.etagHash == latest.etagHash {
			return
		}
		described = describedVersion{version: latest.version, recordedAt: latest.recordedAt}
	}
	t.versions.setValue(key, described, setGenerationSize)
}

func isRecentVersion(info *client.Info) bool { return time.Since(info.ModifiedAt) < recentVersionAge }

// matchesDescription reports whether the latest description of info.Name to caller has the true or the placeholder ETag of info.
// Without a description, only an old version matches, except for s3fs, which would discard the pending writes of the file.
func (t *descriptionTable) matchesDescription(caller callerID, info *client.Info) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest, exists := t.versions.findValue(maphash.Comparable(setSeed, newDescription(caller, info.Name)))
	if !exists {
		return !isRecentVersion(info) || caller.isS3fs()
	}
	return latest.etagHash == maphash.String(setSeed, info.GetETag()) || latest.etagHash == maphash.String(setSeed, GetPlaceholderETag(info))
}

// isUnexpected reports whether the caller may take the bytes of reader for those of an earlier version.
func (t *descriptionTable) isUnexpected(request *Request, reader *client.Reader) bool {
	caller := request.caller
	mayContinue := caller.isRclone() && request.HasRange || caller.isS3fs() ||
		caller.isManagedTransfer && !request.HasRange && !t.unreadNames.hasKey(newDescription(caller, reader.Name))
	return mayContinue && !t.matchesDescription(caller, &reader.Info)
}

// recordPlaceholder takes a record that is about to be published. Listings are shared, so it counts for every caller.
func (t *descriptionTable) recordPlaceholder(record *client.Record) {
	if record.Damage != client.CodeOK {
		t.placeholders.addKey(GetPlaceholderETag(&record.Info))
	}
}

// hasPlaceholder reports whether etag has been published as a placeholder, so that a caller may have cached it.
func (t *descriptionTable) hasPlaceholder(etag string) bool {
	return t.placeholders.hasKey(etag)
}
