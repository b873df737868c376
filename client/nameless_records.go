package client

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"custody/internal/protocol"
)

// headerReadConcurrency bounds the headers that are being read for one page.
const headerReadConcurrency = 8

// readMissingNames completes the records of page that have no name from the headers of their objects. A leader
// adopts the copies of a returning holder without a sealing key. After the first failure the remaining records stay nameless.
func (s *scan) readMissingNames(ctx context.Context, page *protocol.RecordPage) {
	isNameless := func(record protocol.Record) bool { return len(record.Name) == 0 }
	if page.IsRecovering() || !slices.ContainsFunc(page.Records, isNameless) {
		return
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(headerReadConcurrency)
	for index := range page.Records {
		if record := &page.Records[index]; isNameless(*record) && record.Damage == CodeOK && ctx.Err() == nil {
			readers.Go(func() error {
				header, err := s.client.ReadHeader(ctx, record.Label.Object)
				if err == nil && header.Version == record.Label.Version {
					record.Name, record.Attributes = header.SealedName, header.SealedAttributes
				}
				return err
			})
		}
	}
	_ = readers.Wait() // checkNames reports the record.
	// The leader could not apply the query to these names.
	page.Records = slices.DeleteFunc(page.Records, func(record protocol.Record) bool {
		if !bytes.HasPrefix(record.Name, s.query.Prefix) {
			return !isNameless(record)
		}
		_, rest, _ := record.Name[len(s.query.Prefix):].CutSegment()
		isInDirectory := s.query.Shallow && len(rest) > 0
		if isInDirectory {
			page.Directories = append(page.Directories, record.Name[:len(record.Name)-len(rest)])
		}
		return isInDirectory
	})
}
