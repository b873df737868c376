package admin

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"custody/client"
	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

const (
	// DefaultSampleSize finds a fault in a tenth of the stripes 19 times in 20, and downloads 50 MB at the usual size of documents.
	DefaultSampleSize = 32
	// maxMeanSampleSize, in bytes, ends the sample early in an archive of very large documents.
	maxMeanSampleSize = 4 << 20
	// sampleConcurrency is low because each decoding has up to 8 downloads.
	sampleConcurrency = 4
	// maxDecodingCount allows for shards that move while they are read.
	maxDecodingCount = 3
)

// sampleRecord gives each document that parity should be able to decode the same chance to be in the sample.
func (r *audit) sampleRecord(record *protocol.Record) {
	if !record.IsProtected || !record.IsDecodable {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.protectedCount++
	if len(r.sample) < r.options.SampleSize {
		r.sample = append(r.sample, record.Label)
	} else if index := rand.IntN(r.protectedCount); index < len(r.sample) {
		r.sample[index] = record.Label
	}
}

// decodeSample reads the parity that no other read needs, and that could therefore be wrong for years.
func (r *audit) decodeSample(ctx context.Context) error {
	if len(r.sample) == 0 {
		return nil
	}
	reader, err := client.NewFromSession(r.admin.session, r.admin.profile.SealingKey, client.Options{Timeout: r.admin.replyTimeout / auditTimeoutFactor})
	if err != nil {
		return err
	}
	defer reader.Close()
	var byteCount atomic.Int64
	return concurrency.VisitItems(ctx, r.sample, sampleConcurrency, func(ctx context.Context, _ int, label protocol.Label) error {
		if byteCount.Add(label.Size)-label.Size < int64(r.options.SampleSize)*maxMeanSampleSize {
			r.decodeDocument(ctx, reader, label)
		}
		return nil
	})
}

func (r *audit) decodeDocument(ctx context.Context, reader *client.Client, label protocol.Label) {
	for range maxDecodingCount {
		switch client.GetCode(reader.VerifyParity(ctx, label.Object)) {
		case client.CodeOK:
			r.addToCount(&r.report.DecodedCount, 1)
			return
		case client.CodeCorrupt:
			r.addFindings(FindingWrongStripe, label.Object.GetGroup(r.admin.GetArchive().GroupCount), 0, label.GetRef())
			return
		case client.CodeNotFound, client.CodeMissing: // The document or its stripe has been removed since the listing.
			return
		}
	}
	r.addToCount(&r.report.UndecodedCount, 1)
}
