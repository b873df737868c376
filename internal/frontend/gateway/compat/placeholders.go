package compat

import (
	"crypto/md5"
	"fmt"
	"maps"
	"strconv"
	"time"

	"custody/client"
)

// The keys under which rclone stores the modification time of a file, and the MD5 of a multipart upload.
const (
	modificationTimeKey = "mtime"
	rcloneMD5Key        = "md5chksum"
)

// placeholderTimeShift exceeds the modify window that rclone uses for SFTP (1 s) and that its users choose for FAT (2 s).
const placeholderTimeShift = 3 * time.Second

// GetPlaceholderETag has the form of an MD5, because rclone compares no other ETag. It equals that of no other document or version.
func GetPlaceholderETag(info *client.Info) string {
	return fmt.Sprintf("%x", md5.Sum(fmt.Appendf(nil, "unreadable %s %d", info.ObjectID, info.Version)))
}

// getPublishedInfo returns what listings and HeadObject say of a document. S3 cannot mark one as unreadable, and a downward sync
// would delete the original of an omitted one. It therefore gets a placeholder that differs from its original just enough to
// fail a comparison, and whose age is true. journal/bugs/s3-placeholders.md has the trials.
func getPublishedInfo(record *client.Record) client.Info {
	info := record.Info
	if record.Damage == client.CodeOK {
		return info
	}
	info.CustomETag, info.Checksums = GetPlaceholderETag(&info), nil
	if client.IsLoss(record.Damage) {
		info.Size++ // The aws CLI compares no digest.
	}
	// rclone compares digests only if the times differ.
	seconds, err := strconv.ParseFloat(info.Metadata[modificationTimeKey], 64)
	if err != nil {
		seconds = float64(info.ModifiedAt.Unix())
	}
	info.Metadata = map[string]string{}
	maps.Copy(info.Metadata, record.Metadata)
	info.Metadata[modificationTimeKey] = strconv.FormatFloat(seconds-placeholderTimeShift.Seconds(), 'f', 6, 64)
	delete(info.Metadata, rcloneMD5Key)
	return info
}
