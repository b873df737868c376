package compat

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/rclone/gofakes3"

	"custody/client"
)

// s3fsFolderSuffix ends the key of the last HeadObject by which s3fs 1.90 looks a path up.
const s3fsFolderSuffix = "_$folder$"

// checkS3fsAbsence returns an error if s3fs would draw a wrong conclusion from the answer that name does not exist.
func (g *Guard) checkS3fsAbsence(ctx context.Context, name string) error {
	if err := g.checkFallbackLookup(ctx, name); err != nil {
		return err
	}
	if directory, isLastLookup := strings.CutSuffix(name, s3fsFolderSuffix); isLastLookup {
		return g.checkDirectoryAbsence(ctx, directory+"/")
	}
	return nil
}

// checkDirectoryAbsence returns an error unless no name has prefix. s3fs lists prefix next,
// and returns the result of its last HeadObject if that listing is empty or fails.
func (g *Guard) checkDirectoryAbsence(ctx context.Context, prefix string) error {
	for _, err := range g.client.ListDirectory(ctx, prefix) { // List would request pages of the whole subtree.
		return cmp.Or(err, gofakes3.ErrorMessage(ErrOperationAborted, "the directory exists without a marker; list it"))
	}
	return nil
}

// checkFallbackLookup returns an error if name is that of a directory, and a file with that name may exist. s3fs asks for
// the directory after its lookup of the file has failed, and uses the last answer. After a 404 it would open the file as empty.
func (g *Guard) checkFallbackLookup(ctx context.Context, name string) error {
	bucket, key := splitName(name)
	fileKey := strings.TrimSuffix(strings.TrimSuffix(key, "/"), s3fsFolderSuffix)
	if fileKey == key || fileKey == "" {
		return nil
	}
	record, err := g.client.StatRecord(ctx, joinName(bucket, fileKey))
	if errors.Is(err, client.ErrNotFound) || err == nil && record.Size == 0 { // An empty object may stand for the directory.
		return nil
	}
	// A listing of the parent makes this lookup too, and s3fs would repeat it for 90 s after a 503.
	return cmp.Or(err, gofakes3.ErrorMessage(ErrOperationAborted, "a file has the name of this directory; repeat its HeadObject"))
}
