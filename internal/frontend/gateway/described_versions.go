package gateway

import (
	"time"

	"custody/client"
)

// rclone obtains the size and ETag of an object before it reads it, but resumes a broken download with a bare Range.
// The gateway may not have seen the break: it may have restarted, or the connection may have lost the sent bytes. So it
// serves rclone a range that starts inside a recent version only if this process has described that version to it.
//
// A managed transfer of boto3 or the aws CLI also looks an object up first. After a break it requests the whole object again,
// and writes it over the partial one. So only its first download after a lookup may have a recent version that was not described.

// recentVersionAge exceeds the time from an overwrite until the resumption of a download, including the skew of clocks.
const recentVersionAge = time.Hour

// description is one version of an object, as a response has stated it to a caller.
type description struct {
	caller     callerID
	name, etag string
}

// descriptionTable has the recent descriptions. The zero value is ready for use.
type descriptionTable struct {
	versions recentSet[description]
	// unreadNames has, without an ETag, each name that botocore has looked up since its last managed download of it.
	unreadNames recentSet[description]
}

func newDescription(caller callerID, name, etag string) description {
	if caller.isBotocore() {
		caller = callerID{address: caller.address, userAgent: "Botocore"} // Its user agent differs from call to call.
	}
	return description{caller, name, etag}
}

// recordLookup takes a version that a listing or HeadObject states.
func (t *descriptionTable) recordLookup(caller callerID, name, etag string, modifiedAt time.Time) {
	t.recordVersion(newDescription(caller, name, etag), modifiedAt)
	if caller.isBotocore() {
		t.unreadNames.addKey(newDescription(caller, name, ""))
	}
}

func (t *descriptionTable) recordDownload(caller callerID, info *client.Info) {
	if caller.isRclone() || caller.isManagedTransfer {
		t.recordVersion(newDescription(caller, info.Name, info.GetETag()), info.ModifiedAt)
		t.unreadNames.deleteKey(newDescription(caller, info.Name, ""))
	}
}

func (t *descriptionTable) recordVersion(described description, modifiedAt time.Time) {
	if (described.caller.isRclone() || described.caller.isBotocore()) && time.Since(modifiedAt) < recentVersionAge {
		t.versions.addKey(described)
	}
}

// isUnexpected reports whether the caller may take the bytes of reader for those of an earlier version.
func (t *descriptionTable) isUnexpected(current *call, reader *client.Reader) bool {
	caller := current.caller
	mayContinue := caller.isRclone() && reader.Offset > 0 ||
		caller.isManagedTransfer && !current.hasRange && !t.unreadNames.hasKey(newDescription(caller, reader.Name, ""))
	return mayContinue && time.Since(reader.ModifiedAt) < recentVersionAge && !t.versions.hasKey(newDescription(caller, reader.Name, reader.GetETag()))
}

// recordPlaceholder takes a record that is about to be published. Listings are shared, so it counts for every caller.
func (t *descriptionTable) recordPlaceholder(record *client.Record) {
	if record.Damage != client.CodeOK {
		t.versions.addKey(description{etag: getPlaceholderETag(&record.Info)})
	}
}

// hasPlaceholder reports whether etag has been published as a placeholder, so that a caller may have cached it.
func (t *descriptionTable) hasPlaceholder(etag string) bool {
	return t.versions.hasKey(description{etag: etag})
}
