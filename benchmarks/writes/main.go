// Command writes measures confirmed writes of new names in a closed loop, through the Go package, S3 or 'custody put', and reads every one back.
// It takes the archive from CUSTODY_PROFILE, and S3 credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sync/errgroup"

	"custody/client"
)

const (
	bucket          = "writes"
	readConcurrency = 16
)

type putFunc func(ctx context.Context, name string, contents []byte) error

type workload struct {
	archive     *client.Client
	size        int
	concurrency int
	duration    time.Duration
	pause       time.Duration
}

func main() {
	var load workload
	interfaceName := flag.String("interface", "package", "package, s3 or put")
	gatewayAddress := flag.String("gateway", "", "`host:port` of the S3 gateway")
	binaryPath := flag.String("binary", "./custody", "`file` of the custody command")
	namesPath := flag.String("names", "", "write the names of the documents to this `file`")
	verifies := flag.Bool("verify", false, "read the documents of -names back, instead of writing")
	flag.IntVar(&load.size, "size", 4096, "document size in bytes")
	flag.IntVar(&load.concurrency, "concurrency", 64, "number of writes in flight")
	flag.DurationVar(&load.duration, "duration", 20*time.Second, "duration of the writes")
	flag.DurationVar(&load.pause, "pause", 0, "time between the writes of one writer")
	flag.Parse()
	ctx := context.Background()
	var err error
	if load.archive, err = client.Open(ctx, os.Getenv("CUSTODY_PROFILE"), client.Options{}); err != nil {
		log.Fatal(err)
	}
	switch {
	case *verifies:
		err = load.verifyDocuments(ctx, *namesPath)
	case *interfaceName == "package":
		err = load.measureWrites(ctx, *namesPath, func(ctx context.Context, name string, contents []byte) error {
			_, err := load.archive.Put(ctx, name, bytes.NewReader(contents), client.PutOptions{})
			return err
		})
	case *interfaceName == "s3":
		putObject := newS3Writer(*gatewayAddress, load.concurrency)
		_ = putObject(ctx, bucket, nil) // The bucket may exist. Otherwise every write fails.
		err = load.measureWrites(ctx, *namesPath, putObject)
	case *interfaceName == "put":
		err = load.measureWrites(ctx, *namesPath, func(ctx context.Context, name string, contents []byte) error {
			command := exec.CommandContext(ctx, *binaryPath, "put", name, "-")
			command.Stdin, command.Stderr = bytes.NewReader(contents), os.Stderr
			return command.Run()
		})
	default:
		err = fmt.Errorf("-interface is %q, expected package, s3 or put", *interfaceName)
	}
	if err = errors.Join(err, load.archive.Close()); err != nil {
		log.Fatal(err)
	}
}

func newS3Writer(address string, concurrency int) putFunc {
	const payloadHash = "UNSIGNED-PAYLOAD"
	httpClient, signer := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: concurrency}}, v4.NewSigner()
	credentials := aws.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	return func(ctx context.Context, name string, contents []byte) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+address+"/"+name, bytes.NewReader(contents))
		if err != nil {
			return err
		}
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		if err := signer.SignHTTP(ctx, credentials, request, payloadHash, "s3", "us-east-1", time.Now()); err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("PUT %s: %s: %s", name, response.Status, body)
		}
		return err
	}
}

// generateContents returns incompressible bytes that depend only on name.
func (w *workload) generateContents(name string) []byte {
	contents := make([]byte, w.size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(contents) // ChaCha8.Read never fails.
	return contents
}

// measureWrites ends at the first failed write.
func (w *workload) measureWrites(ctx context.Context, namesPath string, put putFunc) error {
	names, latencies := make([][]byte, w.concurrency), make([][]time.Duration, w.concurrency)
	writers, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	for index := range w.concurrency {
		writers.Go(func() error {
			for ; time.Since(startedAt) < w.duration; time.Sleep(w.pause) {
				name := bucket + "/" + cryptorand.Text()
				contents, requestedAt := w.generateContents(name), time.Now()
				if err := put(ctx, name, contents); err != nil {
					return err
				}
				names[index], latencies[index] = fmt.Appendln(names[index], name), append(latencies[index], time.Since(requestedAt))
			}
			return nil
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	fmt.Printf("%d writes, %.0f writes/s, p50 %.1f ms, p99 %.1f ms", len(sorted), float64(len(sorted))/time.Since(startedAt).Seconds(),
		sorted[len(sorted)/2].Seconds()*1000, sorted[len(sorted)*99/100].Seconds()*1000)
	return os.WriteFile(namesPath, slices.Concat(names...), 0o600)
}

func (w *workload) verifyDocuments(ctx context.Context, namesPath string) error {
	names, err := os.ReadFile(namesPath)
	if err != nil {
		return err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(readConcurrency)
	for name := range bytes.FieldsSeq(names) {
		readers.Go(func() error {
			document, err := w.archive.Get(ctx, string(name), client.GetOptions{})
			if err != nil {
				return err
			}
			defer document.Close()
			contents, err := io.ReadAll(document)
			if err == nil && !bytes.Equal(contents, w.generateContents(string(name))) {
				err = fmt.Errorf("document %s differs from the written contents", name)
			}
			return err
		})
	}
	return readers.Wait()
}
