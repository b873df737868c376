// Package gateway serves an archive through the S3 API: path-style, with SigV4.
//
// gofakes3 verifies request signatures, routes calls and encodes XML. The handler in front of it admits only the requests
// that it fully understands, answers retries and verifies bodies. The backend behind it maps each call to the public client package.
// Both treat all callers alike: package compat has every rule that depends on the S3 client.
package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/rclone/gofakes3"
	"golang.org/x/sync/semaphore"

	"custody/client"
	"custody/internal/frontend/gateway/compat"
	"custody/internal/frontend/gateway/listing"
	"custody/internal/frontend/gateway/staging"
	"custody/internal/frontend/webserver"
)

// Limits of one gateway process. docs/s3.md lists them.
const (
	maxActiveRequestCount = 1024
	stallTimeout          = time.Minute // Of one read or write on an S3 client's connection.
	maxMetadataSize       = 4096
	maxSpooledSize        = 4 << 30 // Bytes of all objects whose stores are in progress.

	maxHeldSize     = 512 << 20 // Bytes of all downloads that are held in memory.
	maxHoldDuration = 20 * time.Second

	maxUploadCount    = 1000
	maxStagedSize     = 8 << 30
	uploadIdleTimeout = time.Hour

	maxListingEntryCount  = 2_000_000
	maxListingGatherCount = 8
	maxCachedListingCount = 256
	listingIdleTimeout    = 5 * time.Minute
)

// Config holds the dependencies and credentials of a gateway.
type Config struct {
	Client     *client.Client
	AccessKey  string
	SecretKey  string
	IsReadOnly bool         // Set for a reader's profile. Writes are then refused before their bodies are read.
	HostNames  []string     // The gateway's own DNS names, apart from those in the listener's certificate.
	Logger     *slog.Logger // Receives no names.
	AccessLog  io.Writer    // If not nil, it receives one JSON line for each request, with names.
}

// backend implements the storage interfaces of gofakes3. Its methods
// require a context that the handler created, and return S3 errors.
type backend struct {
	client       *client.Client
	buckets      *bucketCache
	attempts     attemptTable
	listings     *listing.Pager
	uploads      *staging.Area
	spoolBytes   *semaphore.Weighted
	heldBytes    *semaphore.Weighted
	downloads    downloadTable
	openingReads downloadTable // Reads that their holder has not answered yet.
	guard        *compat.Guard
	// forgetUpload makes gofakes3 discard its own record of an upload.
	forgetUpload func(*staging.Upload)
}

var _ gofakes3.MultipartBackend = (*backend)(nil)

// Serve answers S3 requests until ctx ends, and then discards incomplete multipart uploads and returns nil.
func Serve(ctx context.Context, listener *webserver.Listener, config Config) error {
	if config.AccessKey == "" || config.SecretKey == "" {
		return errors.Join(errors.New("the profile has no s3_access_key or no s3_secret_key; add both"), listener.Close())
	}
	storage := &backend{
		client: config.Client, buckets: newBucketCache(config.Client),
		spoolBytes: semaphore.NewWeighted(maxSpooledSize), heldBytes: semaphore.NewWeighted(maxHeldSize),
		guard: compat.NewGuard(config.Client),
	}
	library := gofakes3.New(storage,
		gofakes3.WithMetadataSizeLimit(0), // It would count the prefix of each key. decodeMetadataHeaders has the limit.
		gofakes3.WithTimeSkewLimit(0),     // Signature verification checks the time.
	)
	storage.listings = listing.NewPager(listing.Config{
		Gather:              storage.gatherEntries,
		MaxEntryCount:       maxListingEntryCount,
		MaxGatherCount:      maxListingGatherCount,
		MaxCachedCount:      maxCachedListingCount,
		MaxCachedEntryCount: 2 * maxListingEntryCount,
		IdleTimeout:         listingIdleTimeout,
	})
	storage.forgetUpload = func(upload *staging.Upload) {
		// The only error is that gofakes3 has already removed the upload.
		_ = library.ForgetMultipartUpload(ctx, upload.Target.Bucket, upload.Target.Key, gofakes3.UploadID(upload.ID))
	}
	storage.uploads = staging.NewArea(staging.Config{
		Client:         config.Client,
		NewObserver:    func(checksumName string) staging.Observer { return newPartObserver(checksumName) },
		MaxUploadCount: maxUploadCount,
		MaxUploadSize:  client.MaxDocumentSize,
		MaxTotalSize:   maxStagedSize,
		IdleTimeout:    uploadIdleTimeout,
		OnExpiry:       storage.forgetUpload,
	})
	defer storage.uploads.Close()
	front := &handler{
		config: config, backend: storage, library: library.Server(), requestSlots: semaphore.NewWeighted(maxActiveRequestCount),
		hosts: newHostChecker(storage.buckets, slices.Concat(config.HostNames, listener.ListHostNames())),
	}
	if mayLimitProcessors() {
		tuningContext, stopTuning := context.WithCancel(ctx)
		defer stopTuning()
		go front.processors.adjustProcessors(tuningContext, setProcessorsLimited)
	}
	return listener.Serve(ctx, newRouter(ctx, config, front), config.Logger)
}

// joinName returns the archive's name of an S3 object.
func joinName(bucket, key string) string { return bucket + "/" + key }
