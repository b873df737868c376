// Command s3load measures PUT and GET of small objects on an S3 server and verifies every byte read.
// It takes credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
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
	"runtime/debug"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	zipfExponent = 1.1
	// gcPercent keeps the collector of this program, whose live heap is small, from limiting every server to one rate.
	gcPercent = 2000
)

// workload stores objects in one new bucket and reads them back.
type workload struct {
	client      minio.Core
	bucket      string
	objectSize  int
	concurrency int
	duration    time.Duration
}

// invocationIDTransport gives each request a new invocation ID.
type invocationIDTransport struct{ next http.RoundTripper }

func (t invocationIDTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Amz-Sdk-Invocation-Id", cryptorand.Text())
	return t.next.RoundTrip(request)
}

func main() {
	address := flag.String("address", "", "`host:port` of the server (plain HTTP)")
	label := flag.String("label", "", "name of the server in the output")
	sendsInvocationID := flag.Bool("invocation-id", false, "send amz-sdk-invocation-id, as the AWS SDKs do")
	load := workload{bucket: fmt.Sprintf("load-%d", time.Now().UnixNano())}
	flag.IntVar(&load.objectSize, "size", 4096, "object size in bytes")
	flag.IntVar(&load.concurrency, "concurrency", 64, "number of requests in flight")
	flag.DurationVar(&load.duration, "duration", 3*time.Second, "duration of each phase")
	flag.Parse()
	debug.SetGCPercent(gcPercent)
	if *address == "" || load.concurrency < 1 || load.objectSize < 0 || load.duration <= 0 {
		log.Fatal("expected -address, a positive -concurrency and -duration, and a non-negative -size")
	}
	var transport http.RoundTripper = &http.Transport{MaxIdleConnsPerHost: load.concurrency, DisableCompression: true}
	if *sendsInvocationID {
		transport = invocationIDTransport{transport}
	}
	client, err := minio.NewCore(*address, &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1", MaxRetries: 1, Transport: transport})
	if err != nil {
		log.Fatal(err)
	}
	load.client = *client
	if err := load.runPhases(context.Background(), *label); err != nil {
		log.Fatal(err)
	}
}

func (w *workload) runPhases(ctx context.Context, label string) error {
	if err := w.client.MakeBucket(ctx, w.bucket, minio.MakeBucketOptions{}); err != nil {
		return fmt.Errorf("create bucket %s: %w", w.bucket, err)
	}
	workerKeys := make([][]string, w.concurrency)
	err := w.measurePhase(ctx, label, "PUT", func(workerIndex int) func() error {
		return func() error {
			key := cryptorand.Text()
			workerKeys[workerIndex] = append(workerKeys[workerIndex], key)
			return w.putObject(ctx, key)
		}
	})
	if err != nil {
		return err
	}
	keys := slices.Concat(workerKeys...)
	return errors.Join(
		w.measurePhase(ctx, label, "GET uniform", func(int) func() error {
			return func() error { return w.verifyObject(ctx, keys[rand.IntN(len(keys))]) }
		}),
		w.measurePhase(ctx, label, "GET Zipf", func(int) func() error {
			zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), zipfExponent, 1, uint64(len(keys)-1))
			return func() error { return w.verifyObject(ctx, keys[zipf.Uint64()]) }
		}),
	)
}

// measurePhase runs each worker's operation in a closed loop and prints the rate and latency.
// The first failed request ends the phase.
func (w *workload) measurePhase(ctx context.Context, label, phase string, newOperation func(workerIndex int) func() error) error {
	workerLatencies := make([][]time.Duration, w.concurrency)
	group, ctx := errgroup.WithContext(ctx)
	startTime := time.Now()
	for workerIndex := range w.concurrency {
		runOperation := newOperation(workerIndex)
		group.Go(func() error {
			for {
				requestTime := time.Now()
				if err := runOperation(); err != nil {
					return fmt.Errorf("%s: %w", phase, err)
				}
				workerLatencies[workerIndex] = append(workerLatencies[workerIndex], time.Since(requestTime))
				if ctx.Err() != nil || time.Since(startTime) >= w.duration {
					return nil
				}
			}
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	elapsed := time.Since(startTime)
	latencies := slices.Concat(workerLatencies...)
	slices.Sort(latencies)
	fmt.Printf("%-8s %-12s %7.0f requests/s  p50 %6.2f ms  p99 %7.2f ms\n", label, phase, float64(len(latencies))/elapsed.Seconds(),
		latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)*99/100].Seconds()*1000)
	return nil
}

// generateContent returns incompressible bytes that depend only on key.
func (w *workload) generateContent(key string) []byte {
	content := make([]byte, w.objectSize)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(key))).Read(content) // ChaCha8.Read never fails.
	return content
}

func (w *workload) putObject(ctx context.Context, key string) error {
	_, err := w.client.Client.PutObject(ctx, w.bucket, key, bytes.NewReader(w.generateContent(key)), int64(w.objectSize), minio.PutObjectOptions{})
	return err
}

func (w *workload) verifyObject(ctx context.Context, key string) error {
	body, _, _, err := w.client.GetObject(ctx, w.bucket, key, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer body.Close()
	content := bytes.NewBuffer(make([]byte, 0, w.objectSize+bytes.MinRead))
	if _, err := io.Copy(content, body); err != nil {
		return err
	}
	if !bytes.Equal(content.Bytes(), w.generateContent(key)) {
		return fmt.Errorf("object %s differs from the stored content", key)
	}
	return nil
}
