package readingpage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"custody/client"
	"custody/internal/frontend/webpage"
)

const (
	maxReadCount = 256
	// stallTimeout releases the read of a paused video. The browser continues it with a range.
	stallTimeout = time.Minute
)

var errReplaced = errors.New("the document has been replaced since the page showed it: reload the page")

type documentServer struct {
	client    *client.Client
	sessions  *sessionTable
	readSlots *semaphore.Weighted
}

type description struct {
	Size        int64          `json:"size"`
	Version     client.Version `json:"version"`
	StoredAt    time.Time      `json:"stored_at"`
	ContentType string         `json:"content_type"`
	Metadata    [][2]string    `json:"metadata"`
	Damage      string         `json:"damage,omitempty"`
	Viewer      viewer         `json:"viewer"`
	URL         string         `json:"url"` // Relative to the page.
}

func (s *documentServer) serveDescription(response http.ResponseWriter, request *http.Request, current *session) {
	record, err := s.client.Stat(request.Context(), request.FormValue("name"))
	if err != nil {
		writeError(response, err)
		return
	}
	query := url.Values{"name": {record.Name}, "version": {fmt.Sprint(record.Version)}, "ticket": {current.createTicket(record.Name, record.Version)}}
	result := description{
		Size: record.Size, Version: record.Version, StoredAt: record.ModifiedAt, ContentType: record.ContentType, Metadata: [][2]string{},
		Viewer: chooseFormat(&record.Info).viewer,
		// The last segment is only the title of a tab that opens the URL.
		URL: "contents/" + url.PathEscape(getFileName(record.Name)) + "?" + query.Encode(),
	}
	for _, key := range listDescriptiveMetadata(record.Metadata) {
		result.Metadata = append(result.Metadata, [2]string{key, record.Metadata[key]})
	}
	if err := record.CheckDamage(); err != nil {
		result.Damage = errors.Unwrap(err).Error()
	}
	webpage.WriteJSON(response, result)
}

// getFileName returns the last segment of name, unless a browser would resolve that as a path.
func getFileName(name string) string {
	if base := path.Base(name); base != "." && base != ".." {
		return base
	}
	return "document"
}

// serveContents reads from the archive for each request. The URL fixes the version, so that the ranges of a video never mix two.
func (s *documentServer) serveContents(response http.ResponseWriter, request *http.Request) {
	header, query := response.Header(), request.URL.Query()
	name := query.Get("name")
	version, _ := strconv.ParseUint(query.Get("version"), 10, 64) // No ticket exists for version zero.
	if !s.sessions.isTicketValid(query.Get("ticket"), name, client.Version(version)) {
		http.Error(response, "this link has ended with its session: open the document from the page", http.StatusForbidden)
		return
	}
	if !s.readSlots.TryAcquire(1) {
		http.Error(response, fmt.Sprintf("%d reads are in progress: try again", maxReadCount), http.StatusServiceUnavailable)
		return
	}
	defer s.readSlots.Release(1)
	record, err := s.client.StatRecord(request.Context(), name)
	if err == nil && record.Version != client.Version(version) {
		err = errReplaced
	}
	if err != nil {
		writeError(response, err)
		return
	}
	mediaType, disposition := chooseFormat(&record.Info).mediaType, "inline"
	if mediaType == "" || query.Has("download") {
		mediaType, disposition = "application/octet-stream", "attachment"
	} else if mediaType == "text/plain" {
		mediaType = getTextType(&record.Info)
	}
	header.Set("Content-Type", mediaType)
	// Browsers decode percent signs even in a plain filename parameter, so the name is always encoded.
	header.Set("Content-Disposition", disposition+"; filename*=utf-8''"+strings.ReplaceAll(url.QueryEscape(getFileName(name)), "+", "%20"))
	webpage.ProtectDocument(header)
	header.Set("ETag", fmt.Sprintf(`"%d"`, version)) // A browser resumes a download only with a validator.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range") // HTTP allows the whole document as the answer to several ranges.
	}
	contents := &contentStream{ResponseWriter: response, ctx: request.Context(), client: s.client, info: &record.Info, isHead: request.Method == http.MethodHead}
	defer contents.closeReader()
	http.ServeContent(contents, request, "", time.Time{}, contents)
}

// contentStream is both the response and the source of http.ServeContent, which interprets the range.
// It opens that range just before the header is sent, so that an unreadable document gets an error status instead of a truncated body.
type contentStream struct {
	http.ResponseWriter
	ctx    context.Context
	client *client.Client
	info   *client.Info
	isHead bool

	offset int64
	reader *client.Reader // Nil unless a successful header has been sent.
}

// Seek is never called with io.SeekCurrent.
func (s *contentStream) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekEnd {
		offset += s.info.Size
	}
	s.offset = offset
	return offset, nil
}

func (s *contentStream) WriteHeader(status int) {
	if !s.isHead && (status == http.StatusOK || status == http.StatusPartialContent) {
		if err := s.openRange(); err != nil {
			for _, name := range []string{"Content-Disposition", "Content-Range", "ETag"} {
				s.Header().Del(name)
			}
			writeError(s.ResponseWriter, err)
			return
		}
	}
	s.ResponseWriter.WriteHeader(status)
}

func (s *contentStream) openRange() error {
	length, _ := strconv.ParseInt(s.Header().Get("Content-Length"), 10, 64) // Zero reads to the end.
	reader, err := s.client.Get(s.ctx, s.info.Name, client.GetOptions{Offset: s.offset, Length: length})
	if err != nil {
		return err
	}
	if reader.Version != s.info.Version {
		return errors.Join(errReplaced, reader.Close())
	}
	s.reader = reader
	return nil
}

// Read may fail in the middle of the body, which then stays shorter than its Content-Length.
func (s *contentStream) Read(buffer []byte) (int, error) {
	if s.reader == nil {
		return 0, io.EOF
	}
	return s.reader.Read(buffer)
}

func (s *contentStream) Write(data []byte) (int, error) {
	if err := http.NewResponseController(s.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(data)
}

func (s *contentStream) closeReader() {
	if s.reader != nil {
		_ = s.reader.Close() // It always returns nil.
	}
}
