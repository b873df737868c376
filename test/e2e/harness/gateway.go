package harness

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"custody/test/breakpoint"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// StartHTTPServer runs "custody gateway" or "custody dashboard" on a free loopback port.
// It returns the URL and a function that kills the process, which also runs when the test ends.
func StartHTTPServer(t *testing.T, arguments ...string) (url string, kill func()) {
	t.Helper()
	command := exec.CommandContext(t.Context(), testcluster.GetBinary(t), append(arguments, "--listen", "127.0.0.1:0")...)
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, command.Start())
	kill = func() {
		_ = command.Process.Kill() // Both calls fail if the process has already been killed.
		_ = command.Wait()
	}
	t.Cleanup(kill)
	if _, err := fmt.Fscanf(bufio.NewReader(stdout), "ready %s", &url); err != nil {
		t.Fatalf("custody %q printed no ready line: %v", arguments, err)
	}
	return url, kill
}

// S3Gateway is a running "custody gateway".
type S3Gateway struct {
	Endpoint  string `json:"endpoint"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`

	t           *testing.T
	profilePath string
	Kill        func()
}

// StartGateway runs the S3 gateway until the test ends.
func StartGateway(t *testing.T, profilePath string, arguments ...string) *S3Gateway {
	t.Helper()
	url, kill := StartHTTPServer(t, append([]string{"gateway", "--profile", profilePath}, arguments...)...)
	output := testcluster.NewCommand(t, "s3-config", "--json", "--profile", profilePath, "--endpoint", url).WaitForOutput()
	gateway := testcluster.ParseJSON[*S3Gateway](output.ExpectExitCode(0))
	gateway.t, gateway.profilePath, gateway.Kill = t, profilePath, kill
	return gateway
}

// WriteConfig returns the path of a file with the output of s3-config.
func (g *S3Gateway) WriteConfig(format string) string {
	g.t.Helper()
	output := testcluster.NewCommand(g.t, "s3-config", "--format", format, "--profile", g.profilePath, "--endpoint", g.Endpoint).WaitForOutput()
	if !strings.Contains(output.ExpectExitCode(0).Stdout, g.Endpoint) {
		g.t.Fatalf("the %s configuration lacks the endpoint %s", format, g.Endpoint)
	}
	path := filepath.Join(g.t.TempDir(), format+".conf")
	testassert.RequireNoError(g.t, os.WriteFile(path, []byte(output.Stdout), 0o600))
	return path
}

// RunTool is TryTool for a client that must succeed.
func (g *S3Gateway) RunTool(environment []string, path string, arguments ...string) string {
	g.t.Helper()
	stdout, err := g.TryTool(environment, path, arguments...)
	testassert.RequireNoError(g.t, err)
	return stdout
}

// NewToolCommand returns an S3 client that has not started. It inherits only PATH, so
// it finds none of the user's credentials, endpoints or proxies, and it queries no metadata service.
func (g *S3Gateway) NewToolCommand(ctx context.Context, environment []string, path string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + g.t.TempDir(), "LC_ALL=C.UTF-8",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + g.Endpoint,
	}, environment...)
	return command
}

// TryTool runs the result of NewToolCommand, and returns its standard output.
func (g *S3Gateway) TryTool(environment []string, path string, arguments ...string) (string, error) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), 2*testcluster.Timeout)
	defer cancel()
	command := g.NewToolCommand(ctx, environment, path, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s\n%s", filepath.Base(path), arguments, err, stdout, &stderr)
	}
	return string(stdout), err
}

// S3Response is a complete response. A failure of the connection has status 0 and its cause as body.
type S3Response struct {
	Status int
	Header http.Header
	Body   string
}

// GetErrorCode returns the S3 error code in the body.
func (r S3Response) GetErrorCode() string {
	var document struct{ Code string }
	_ = xml.Unmarshal([]byte(r.Body), &document) // A body that is no error document has no code.
	return document.Code
}

// ExpectResult expects an HTTP status and an S3 error code.
func (r S3Response) ExpectResult(t *testing.T, expectedStatus int, expectedCode string) S3Response {
	t.Helper()
	if r.Status != expectedStatus || r.GetErrorCode() != expectedCode {
		t.Fatalf("response is %d %s, expected %d %s", r.Status, r.Body, expectedStatus, expectedCode)
	}
	return r
}

// ExpectBody expects a successful response with the given body.
func (r S3Response) ExpectBody(t *testing.T, expected string) {
	t.Helper()
	if r.Status != http.StatusOK || r.Body != expected {
		t.Fatalf("response is %d %.200q, expected 200 %.200q", r.Status, r.Body, expected)
	}
}

// ReadResponse reads and closes the body. After a transport error, Status is 0 and Body has the message.
func ReadResponse(response *http.Response, err error) S3Response {
	if err != nil {
		return S3Response{Body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return S3Response{Body: err.Error()}
	}
	return S3Response{Status: response.StatusCode, Header: response.Header, Body: string(body)}
}

// SendRequest signs a request and sends it once. Each header has the form "Name: value".
func (g *S3Gateway) SendRequest(method, path, body string, headers ...string) S3Response {
	return ReadResponse(g.OpenResponse(g.t.Context(), method, path, body, headers...))
}

// OpenResponse is SendRequest for a caller that reads and closes the body.
func (g *S3Gateway) OpenResponse(ctx context.Context, method, path, body string, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, g.Endpoint+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "Host" {
			request.Host = value // The connection still goes to Endpoint.
		} else {
			request.Header.Add(name, value)
		}
	}
	if request.Header.Get("X-Amz-Content-Sha256") == "" {
		digest := sha256.Sum256([]byte(body))
		request.Header.Set("X-Amz-Content-Sha256", hex.EncodeToString(digest[:]))
	}
	credentials := aws.Credentials{AccessKeyID: g.AccessKey, SecretAccessKey: g.SecretKey}
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", time.Now()); err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

// SendDelayedWrite returns once a receiver has the request's object and is stopped before the commit.
func (g *S3Gateway) SendDelayedWrite(cluster *testcluster.Cluster, method, path, body string, headers ...string) (finish func() S3Response) {
	g.t.Helper()
	testassert.RequireNoError(g.t, cluster.Breakpoints.Arm(breakpoint.ReceiverWritesKeys))
	responses := make(chan S3Response, 1)
	go func() { responses <- g.SendRequest(method, path, body, headers...) }()
	cluster.WaitUntil("the receiver has the object", func(context.Context) error { return cluster.Breakpoints.CheckStopped() })
	return func() S3Response {
		testassert.RequireNoError(g.t, cluster.Breakpoints.Release())
		return <-responses
	}
}

// StartGatewayWithBucket starts an archive and its gateway, and creates one bucket.
func StartGatewayWithBucket(t *testing.T, options testcluster.Options, arguments ...string) (*testcluster.Cluster, *S3Gateway) {
	t.Helper()
	cluster := testcluster.Start(t, options)
	gateway := StartGateway(t, cluster.GetClientProfilePath(), arguments...)
	gateway.RepeatRequest(http.MethodPut, "/bucket", "").ExpectResult(t, http.StatusOK, "")
	return cluster, gateway
}

// RepeatRequest sends a request until the status is not 503, as an SDK does.
func (g *S3Gateway) RepeatRequest(method, path, body string, headers ...string) (response S3Response) {
	g.t.Helper()
	testcluster.WaitUntil(g.t, method+" "+path+" is answered", func(context.Context) error {
		if response = g.SendRequest(method, path, body, headers...); response.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("503 %s", response.Body)
		}
		return nil
	})
	return response
}

// CreateUpload starts a multipart upload.
func (g *S3Gateway) CreateUpload(path string, headers ...string) (uploadPath string) {
	g.t.Helper()
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	response := g.SendRequest(http.MethodPost, path+"?uploads", "", headers...).ExpectResult(g.t, http.StatusOK, "")
	testassert.RequireNoError(g.t, xml.Unmarshal([]byte(response.Body), &result))
	return path + "?uploadId=" + result.UploadID
}

// StoreObject sends a PUT that must succeed.
func (g *S3Gateway) StoreObject(t *testing.T, path, body string, headers ...string) S3Response {
	t.Helper()
	return g.RepeatRequest(http.MethodPut, path, body, headers...).ExpectResult(t, http.StatusOK, "")
}

// ListPage returns the keys and the continuation token of one page.
func (g *S3Gateway) ListPage(t *testing.T, path string, headers ...string) (keys []string, token string) {
	t.Helper()
	var page struct {
		Keys                  []string `xml:"Contents>Key"`
		NextContinuationToken string
	}
	testassert.RequireNoError(t, xml.Unmarshal([]byte(g.RepeatRequest(http.MethodGet, path, "", headers...).ExpectResult(t, http.StatusOK, "").Body), &page))
	return page.Keys, url.QueryEscape(page.NextContinuationToken)
}
