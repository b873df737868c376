package pages

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// readingSession calls the reading page's API as its script does.
type readingSession struct {
	t       *testing.T
	gateway *harness.S3Gateway
	Token   string
}

func startReadingSession(t *testing.T, gateway *harness.S3Gateway) *readingSession {
	session := &readingSession{t: t, gateway: gateway}
	keys := url.Values{"access_key": {gateway.AccessKey}, "secret_key": {gateway.SecretKey}}
	response := harness.ReadResponse(http.PostForm(gateway.Endpoint+"/-/api/sign-in", keys)).ExpectResult(t, http.StatusOK, "") //nolint:bodyclose // ReadResponse closes it.
	testassert.RequireNoError(t, json.Unmarshal([]byte(response.Body), session))
	return session
}

func (s *readingSession) sendRequest(path, byteRange string) harness.S3Response {
	request := testassert.RequireValue(http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.gateway.Endpoint+"/-/"+path, nil))
	request.Header.Set("Authorization", "Bearer "+s.Token)
	request.Header.Set("Range", byteRange)
	return harness.ReadResponse(http.DefaultClient.Do(request)) //nolint:bodyclose // ReadResponse closes it.
}

func (s *readingSession) getContentsURL(name string) string {
	var description struct{ URL string }
	response := s.sendRequest("api/document?name="+url.QueryEscape(name), "").ExpectResult(s.t, http.StatusOK, "")
	testassert.RequireNoError(s.t, json.Unmarshal([]byte(response.Body), &description))
	return description.URL
}

// waitForListing returns the JSON of the first listing of query, once that has ended.
func (s *readingSession) waitForListing(query string) (page string) {
	testcluster.WaitUntil(s.t, "the listing ends", func(context.Context) error {
		page = s.sendRequest("api/listing?not_before=0&"+query, "").ExpectResult(s.t, http.StatusOK, "").Body
		if strings.Contains(page, `"state":"partial"`) {
			return errors.New(page)
		}
		return nil
	})
	return page
}

func TestReadingPageSendsOnlyCurrentBytesOfTheDocumentOfItsTicket(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	for name, contents := range map[string]string{"box/a.txt": "0123456789", "box/b.txt": "other", "box/empty": "", "box/x/..": "dots", "box/slash/": "slash"} {
		putDocument(t, cluster, name, contents, client.PutOptions{})
	}
	gateway := harness.StartGateway(t, cluster.GetClientProfilePath())
	session := startReadingSession(t, gateway)
	for name, expected := range map[string]string{"box/empty": "", "box/x/..": "dots", "box/slash/": "slash"} {
		session.sendRequest(session.getContentsURL(name), "").ExpectBody(t, expected)
	}
	address := session.getContentsURL("box/a.txt")
	for byteRange, expected := range map[string]string{"bytes=2-4": "234", "bytes=7-": "789", "bytes=-2": "89", "bytes=8-99": "89"} {
		if response := session.sendRequest(address, byteRange).ExpectResult(t, http.StatusPartialContent, ""); response.Body != expected {
			t.Errorf("%s has %q, expected %q", byteRange, response.Body, expected)
		}
	}
	session.sendRequest(address, "bytes=0-1,4-5").ExpectBody(t, "0123456789")
	session.sendRequest(address, "bytes=10-").ExpectResult(t, http.StatusRequestedRangeNotSatisfiable, "")
	session.sendRequest(strings.ReplaceAll(address, "a.txt", "b.txt"), "").ExpectResult(t, http.StatusForbidden, "")
	ticket := testassert.RequireValue(url.Parse(address)).Query().Get("ticket")
	for _, token := range []string{"", ticket, gateway.SecretKey} {
		for _, path := range []string{"api/listing", "api/document?name=box/a.txt"} {
			(&readingSession{t, gateway, token}).sendRequest(path, "").ExpectResult(t, http.StatusUnauthorized, "")
		}
	}

	putDocument(t, cluster, "box/a.txt", "abcdefghij", client.PutOptions{})
	session.sendRequest(address, "bytes=2-4").ExpectResult(t, http.StatusConflict, "")
	address = session.getContentsURL("box/a.txt")
	session.sendRequest(address, "").ExpectBody(t, "abcdefghij")
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "box/a.txt", client.DeleteOptions{}))
	session.sendRequest(address, "").ExpectResult(t, http.StatusNotFound, "")

	address = session.getContentsURL("box/b.txt")
	cluster.GetHolder("box/b.txt").Kill()
	session.sendRequest(address, "").ExpectResult(t, http.StatusServiceUnavailable, "")
}

func TestReadingPageHasTheScopeOfTheGatewaysProfile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, PausesRotation: true})
	path := harness.WriteInputFile(t, "june.txt", "Dear Ada")
	for _, name := range []string{"letters", "hidden-collection"} {
		harness.CreateCollection(t, cluster, name)
	}
	for _, directory := range []string{"letters/", "hidden-collection/", "hidden-bucket/"} {
		cluster.RunCommand("put", directory, path).ExpectExitCode(0)
	}
	startSession := func(role string) *readingSession {
		return startReadingSession(t, harness.StartGateway(t, harness.InviteProfile(t, cluster, role, "--collection", "letters").Path))
	}
	reader := startSession("reader")
	for query, expected := range map[string]string{"": `"name":"letters/"`, "search=june": `"name":"letters/june.txt"`} {
		if page := reader.waitForListing(query); !strings.Contains(page, `"state":"complete"`) || !strings.Contains(page, expected) || strings.Contains(page, "hidden") {
			t.Errorf("the listing %q is %s, expected a complete one with only %s", query, page, expected)
		}
	}
	reader.sendRequest(reader.getContentsURL("letters/june.txt"), "").ExpectBody(t, "Dear Ada")
	depositor := startSession("depositor")
	for directory, session := range map[string]*readingSession{"hidden-collection/": reader, "hidden-bucket/": reader, "letters/": depositor} {
		session.sendRequest("api/document?name="+directory+"june.txt", "").ExpectResult(t, http.StatusForbidden, "")
		if page := session.waitForListing("prefix=" + directory); !strings.Contains(page, `"state":"failed"`) || strings.Contains(page, "june") {
			t.Errorf("the listing of %s is %s, expected a refusal", directory, page)
		}
	}
}
