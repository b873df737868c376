package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/bench/testbed"
)

const (
	s3Bucket      = "gateway"
	s3NameCount   = 3
	s3ClientCount = 4
	// s3RetryPeriod keeps all attempts of a call within the 4,096 writes for which a group recognizes a retry.
	s3RetryPeriod   = 8 * time.Second
	maxS3RetryPause = 300 * time.Millisecond
	maxGatewayLife  = 3 * time.Second
	// maxHomeGatewayLife replaces maxGatewayLife on home links, where the first write of a gateway takes 2 to 4 s.
	maxHomeGatewayLife = 9 * time.Second
	// s3FirstStream separates the random streams of the S3 clients from those of newRandom.
	s3FirstStream = 1 << 32
)

// s3Gateway is a "custody gateway" that is killed and started again throughout the random faults.
type s3Gateway struct {
	*experiment
	credentials aws.Credentials
	names       []string
	process     atomic.Pointer[gatewayProcess] // The latest one that became ready.
}

type gatewayProcess struct {
	endpoint string
	command  *exec.Cmd
}

// startS3Clients returns a function that stops them and removes their bucket, so that the later phases see only their own names.
func (e *experiment) startS3Clients(ctx context.Context, connection *client.Client) (stop func() error, err error) {
	loaded, err := profile.Load(e.archive.GetClientProfilePath())
	if err != nil {
		return nil, err
	}
	g := &s3Gateway{experiment: e, credentials: aws.Credentials{AccessKeyID: loaded.S3AccessKey, SecretAccessKey: loaded.S3SecretKey}}
	for index := 0; len(g.names) < s3NameCount; index++ {
		// The group of the bulk names forgets a write within seconds.
		if name := fmt.Sprintf("%s/%s-%d", s3Bucket, plaintextMarker, index); connection.GetGroup(name) != connection.GetGroup(e.names.bulk[0]) {
			g.names = append(g.names, name)
		}
	}
	err = testbed.WaitUntil(ctx, func() error { return ignoreError(connection.CreateBucket(ctx, s3Bucket), client.ErrBucketExists) })
	if err == nil {
		err = testbed.WaitUntil(ctx, func() error { return g.startProcess(ctx) })
	}
	if err != nil {
		return nil, err
	}
	random := mathrand.New(mathrand.NewPCG(e.seed, s3FirstStream))
	maxLife := maxGatewayLife
	if e.homes != nil {
		maxLife = maxHomeGatewayLife
	}
	steps := []func(context.Context){func(ctx context.Context) {
		sleepFor(ctx, time.Duration(random.Int64N(int64(maxLife))))
		g.killProcess()
		_ = g.startProcess(ctx) // It fails while all its contacts are down.
	}}
	for index := range uint64(s3ClientCount) {
		caller := &s3Client{s3Gateway: g, random: mathrand.New(mathrand.NewPCG(e.seed, s3FirstStream+1+index)), etags: map[string]string{}}
		steps = append(steps, caller.performRandomCall)
	}
	stopSteps := repeatSteps(ctx, steps...)
	return func() error {
		stopSteps()
		g.killProcess()
		return testbed.WaitUntil(ctx, func() (err error) {
			for _, name := range g.names {
				err = errors.Join(err, connection.Delete(ctx, name, client.DeleteOptions{IgnoreAbsence: true}))
			}
			return errors.Join(err, ignoreError(connection.DeleteBucket(ctx, s3Bucket), client.ErrNotFound))
		})
	}, nil
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

func (g *s3Gateway) startProcess(ctx context.Context) error {
	started := &gatewayProcess{command: exec.CommandContext(ctx, g.binary,
		"gateway", "--profile", g.archive.GetClientProfilePath(), "--listen", "127.0.0.1:0", "--timeout", clientTimeout.String())}
	stdout, err := started.command.StdoutPipe()
	if err == nil {
		err = started.command.Start()
	}
	if err != nil {
		return err
	}
	if _, err := fmt.Fscanf(bufio.NewReader(stdout), "ready %s", &started.endpoint); err != nil {
		_ = started.command.Process.Kill()
		return fmt.Errorf("start the gateway: %w", errors.Join(err, started.command.Wait()))
	}
	g.process.Store(started)
	return nil
}

func (g *s3Gateway) killProcess() {
	// Another process may get the port, so no request may go there afterwards.
	if running := g.process.Swap(nil); running != nil {
		_ = running.command.Process.Kill()
		if _ = running.command.Wait(); running.command.ProcessState.Exited() {
			appendTo(g.history, &g.history.ProcessFailures, fmt.Sprintf("the gateway exited by itself: %s", running.command.ProcessState))
		}
	}
}

// s3Response has the status 0 if the connection failed.
type s3Response struct {
	status     int
	code, text string
	etag       string
	body       []byte
	process    *gatewayProcess
}

func (g *s3Gateway) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) s3Response {
	result := s3Response{process: g.process.Load(), text: "the gateway is not running"}
	if result.process == nil {
		return result
	}
	const unsignedPayload = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequestWithContext(ctx, method, result.process.endpoint+"/"+path, bytes.NewReader(body))
	if err == nil {
		request.Header = header.Clone()
		request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
		err = v4.NewSigner().SignHTTP(ctx, g.credentials, request, unsignedPayload, "s3", "us-east-1", time.Now())
	}
	var response *http.Response
	if err == nil {
		response, err = http.DefaultClient.Do(request)
	}
	if err == nil {
		defer response.Body.Close()
		result.body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		result.text = err.Error()
		return result
	}
	var failure struct{ Code, Message string }
	if response.StatusCode >= http.StatusBadRequest {
		_ = xml.Unmarshal(result.body, &failure) // The response to HEAD has no body.
	}
	result.status, result.code, result.text, result.etag = response.StatusCode, failure.Code, failure.Message, strings.Trim(response.Header.Get("ETag"), `"`)
	return result
}

// s3Client is one sequential caller of an SDK.
type s3Client struct {
	*s3Gateway
	random *mathrand.Rand
	etags  map[string]string // By name, as last seen.
}

// invokeCall retries as the AWS SDKs do, and like them shows only the last response. It also drops some responses, as a network would.
func (c *s3Client) invokeCall(ctx context.Context, call *s3Operation, method, path string, header http.Header, body []byte) (response s3Response) {
	header.Set("Amz-Sdk-Invocation-Id", rand.Text())
	var appliedBy *gatewayProcess
	for attempt, deadline := 1, time.Now().Add(s3RetryPeriod); ; attempt++ {
		header.Set("Amz-Sdk-Request", fmt.Sprint("attempt=", attempt))
		response = c.sendRequest(ctx, method, path, header, body)
		isDropped := call.isWrite() && c.random.IntN(3) == 0
		if response.status >= http.StatusOK && response.status < http.StatusMultipleChoices {
			call.IsReplayed = call.IsReplayed || appliedBy != nil && appliedBy != response.process
			appliedBy = response.process
		}
		isRetryable := response.status == 0 || response.status == http.StatusServiceUnavailable && c.random.IntN(4) != 0
		if !isDropped && !isRetryable || time.Now().After(deadline) || ctx.Err() != nil {
			return response
		}
		sleepFor(ctx, time.Duration(c.random.Int64N(int64(maxS3RetryPause))))
	}
}

func (c *s3Client) performRandomCall(ctx context.Context) {
	defer sleepFor(ctx, meanRequestPause)
	call := s3Operation{Name: pickElement(c.random, c.names), interval: interval{Start: c.history.getNow()}}
	call.Kind = pickElement(c.random, []s3Kind{s3Put, s3Put, s3Complete, s3Copy, s3Delete, s3Get, s3Get, s3Get, s3Get, s3Head, s3List})
	response, isSent := c.sendCall(ctx, &call)
	call.End = c.history.getNow()
	if !isSent {
		return
	}
	call.Outcome, call.Error = classifyResponse(&call, response), strings.TrimSpace(fmt.Sprint(response.status, " ", response.code, " ", response.text))
	if call.Outcome == outcomeOK {
		c.inspectSuccess(&call, response)
	}
	appendTo(c.history, &c.history.S3Operations, call)
}

// sendCall reports false if an upload has failed before its completion.
func (c *s3Client) sendCall(ctx context.Context, call *s3Operation) (response s3Response, isSent bool) {
	header := http.Header{}
	switch call.Kind {
	case s3Get:
		return c.invokeCall(ctx, call, http.MethodGet, call.Name, header, nil), true
	case s3Head:
		return c.invokeCall(ctx, call, http.MethodHead, call.Name, header, nil), true
	case s3List:
		return c.invokeCall(ctx, call, http.MethodGet, s3Bucket+"?list-type=2", header, nil), true
	case s3Delete:
		return c.invokeCall(ctx, call, http.MethodDelete, call.Name, header, nil), true
	case s3Copy:
		header = http.Header{"X-Amz-Copy-Source": {call.Name}, "X-Amz-Metadata-Directive": {"REPLACE"}}
		return c.invokeCall(ctx, call, http.MethodPut, call.Name, header, nil), true
	}
	body := append(generateContents(c.random, call.Name), rand.Text()...) // Unique contents identify their write.
	call.Object = s3Object{Digest: computeDigest(body), HasParts: call.Kind == s3Complete}
	switch draw := c.random.IntN(4); {
	case draw == 0:
		call.RequiresAbsence = true
		header.Set("If-None-Match", "*")
	case draw == 1 && c.etags[call.Name] != "":
		call.IfMatch = c.etags[call.Name]
		header.Set("If-Match", call.IfMatch)
	}
	if call.Kind == s3Put {
		return c.invokeCall(ctx, call, http.MethodPut, call.Name, header, body), true
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	_ = xml.Unmarshal(c.sendRequest(ctx, http.MethodPost, call.Name+"?uploads", http.Header{}, nil).body, &upload) // A failure has no ID.
	path := call.Name + "?uploadId=" + upload.ID
	if upload.ID == "" || c.sendRequest(ctx, http.MethodPut, path+"&partNumber=1", http.Header{}, body).status != http.StatusOK {
		return s3Response{}, false
	}
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + call.Object.Digest + "</ETag></Part></CompleteMultipartUpload>"
	return c.invokeCall(ctx, call, http.MethodPost, path, header, []byte(completion)), true
}

// classifyResponse applies the table of errors in docs/s3.md.
func classifyResponse(call *s3Operation, response s3Response) outcome {
	switch status, code := response.status, response.code; {
	case status == http.StatusOK, status == http.StatusNoContent:
		return outcomeOK
	case code == "NoSuchKey", status == http.StatusNotFound && call.Kind == s3Head:
		return outcomeNotFound
	case status == http.StatusPreconditionFailed && call.isWrite():
		return outcomePreconditionFailed
	case call.isWrite() && (status == 0 || code == "OutcomeUnknown"):
		return outcomeUnknown
	case status == 0, status == http.StatusServiceUnavailable && code != "OutcomeUnknown", status == http.StatusConflict,
		status == http.StatusPreconditionFailed, code == "NoSuchUpload":
		return outcomeRefused
	}
	return outcomeUnclassified
}

// inspectSuccess records what a read has returned, and requires that an ETag belongs to the contents.
func (c *s3Client) inspectSuccess(call *s3Operation, response s3Response) {
	var document struct {
		ETag string
		Keys []string `xml:"Contents>Key"`
	}
	switch call.Kind {
	case s3List:
		if err := xml.Unmarshal(response.body, &document); err != nil {
			call.Outcome, call.Error = outcomeUnclassified, err.Error()
		} else if !slices.Contains(document.Keys, strings.TrimPrefix(call.Name, s3Bucket+"/")) {
			call.Outcome = outcomeNotFound
		}
		return
	case s3Complete:
		_ = xml.Unmarshal(response.body, &document) // The comparison below fails without an ETag.
		response.etag = strings.Trim(document.ETag, `"`)
	case s3Get:
		call.Object = s3Object{Digest: computeDigest(response.body), HasParts: strings.Contains(response.etag, "-")}
	case s3Put:
	default:
		return
	}
	c.etags[call.Name] = response.etag
	if response.etag != call.Object.getETag() {
		call.Outcome, call.Error = outcomeUnclassified, fmt.Sprintf("the ETag is %q, expected %q", response.etag, call.Object.getETag())
	}
}
