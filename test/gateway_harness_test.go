package test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"custody/test/testassert"
	"custody/test/testcluster"
)

// startHTTPServer runs "custody gateway" or "custody dashboard" on a free loopback port.
// It returns the URL and a function that kills the process, which also runs when the test ends.
func startHTTPServer(t *testing.T, arguments ...string) (url string, kill func()) {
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

// writeServerCertificate writes the self-signed certificate of httptest, which is valid for 127.0.0.1.
func writeServerCertificate(t *testing.T) (certificatePath, keyPath string) {
	t.Helper()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	testassert.RequireNoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "certificate.pem"), filepath.Join(t.TempDir(), "key.pem")
	testassert.RequireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	testassert.RequireNoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return certificatePath, keyPath
}

// skipForMissingTool skips the test, or fails it if CI is true.
func skipForMissingTool(t *testing.T, name string, cause error) {
	t.Helper()
	testassert.SkipOutsideCI(t, "install %s and put it on PATH to run this test: %v", name, cause)
}

func findTool(t *testing.T, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		skipForMissingTool(t, name, err)
	}
	return path
}

// s3Gateway is a running "custody gateway".
type s3Gateway struct {
	Endpoint  string `json:"endpoint"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`

	t           *testing.T
	profilePath string
	kill        func()
}

func startGateway(t *testing.T, profilePath string, arguments ...string) *s3Gateway {
	t.Helper()
	url, kill := startHTTPServer(t, append([]string{"gateway", "--profile", profilePath}, arguments...)...)
	output := testcluster.NewCommand(t, "s3-config", "--json", "--profile", profilePath, "--endpoint", url).WaitForOutput()
	gateway := testcluster.ParseJSON[*s3Gateway](output.ExpectExitCode(0))
	gateway.t, gateway.profilePath, gateway.kill = t, profilePath, kill
	return gateway
}

// writeConfig returns the path of a file with the output of s3-config.
func (g *s3Gateway) writeConfig(format string) string {
	g.t.Helper()
	output := testcluster.NewCommand(g.t, "s3-config", "--format", format, "--profile", g.profilePath, "--endpoint", g.Endpoint).WaitForOutput()
	if !strings.Contains(output.ExpectExitCode(0).Stdout, g.Endpoint) {
		g.t.Fatalf("the %s configuration lacks the endpoint %s", format, g.Endpoint)
	}
	path := filepath.Join(g.t.TempDir(), format+".conf")
	testassert.RequireNoError(g.t, os.WriteFile(path, []byte(output.Stdout), 0o600))
	return path
}

// runTool is tryTool for a client that must succeed.
func (g *s3Gateway) runTool(environment []string, path string, arguments ...string) string {
	g.t.Helper()
	stdout, err := g.tryTool(environment, path, arguments...)
	testassert.RequireNoError(g.t, err)
	return stdout
}

// tryTool runs an S3 client and returns its standard output. The client inherits only PATH, so
// it finds none of the user's credentials, endpoints or proxies, and it queries no metadata service.
func (g *s3Gateway) tryTool(environment []string, path string, arguments ...string) (string, error) {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), 2*testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + g.t.TempDir(), "LC_ALL=C.UTF-8",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + g.Endpoint,
	}, environment...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s\n%s", filepath.Base(path), arguments, err, stdout, &stderr)
	}
	return string(stdout), err
}

// s3Response is a complete response. A failure of the connection has status 0 and its cause as body.
type s3Response struct {
	status int
	header http.Header
	body   string
}

func (r s3Response) getErrorCode() string {
	var document struct{ Code string }
	_ = xml.Unmarshal([]byte(r.body), &document) // A body that is no error document has no code.
	return document.Code
}

func (r s3Response) expectResult(t *testing.T, expectedStatus int, expectedCode string) s3Response {
	t.Helper()
	if r.status != expectedStatus || r.getErrorCode() != expectedCode {
		t.Fatalf("response is %d %s, expected %d %s", r.status, r.body, expectedStatus, expectedCode)
	}
	return r
}

func (r s3Response) expectBody(t *testing.T, expected string) {
	t.Helper()
	if r.status != http.StatusOK || r.body != expected {
		t.Fatalf("response is %d %.200q, expected 200 %.200q", r.status, r.body, expected)
	}
}

func readResponse(response *http.Response, err error) s3Response {
	if err != nil {
		return s3Response{body: err.Error()}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return s3Response{body: err.Error()}
	}
	return s3Response{status: response.StatusCode, header: response.Header, body: string(body)}
}

// sendRequest signs a request and sends it once. Each header has the form "Name: value".
func (g *s3Gateway) sendRequest(method, path, body string, headers ...string) s3Response {
	return readResponse(g.openResponse(g.t.Context(), method, path, body, headers...))
}

// openResponse is sendRequest for a caller that reads and closes the body.
func (g *s3Gateway) openResponse(ctx context.Context, method, path, body string, headers ...string) (*http.Response, error) {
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
