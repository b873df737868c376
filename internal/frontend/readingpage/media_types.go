package readingpage

import (
	"cmp"
	"mime"
	"path"
	"slices"
	"strings"

	"custody/client"
)

// maxViewedTextSize keeps a browser from laying out a whole database dump.
const maxViewedTextSize = 4 << 20

// viewer is the element in which the page shows a document.
type viewer string

const (
	viewerNone  viewer = ""
	viewerText  viewer = "text"
	viewerImage viewer = "image"
	viewerVideo viewer = "video"
	viewerAudio viewer = "audio"
)

type format struct {
	viewer     viewer
	mediaType  string
	extensions string
}

// viewedFormats are the only media types that the page sends for display, whatever type a document was stored with.
// PDF is absent, because a browser's viewer runs the document's script, which can show a dialog over the page.
var viewedFormats = []format{
	{viewerText, "text/plain", ".txt .md .csv .tsv .json .xml .html .htm .log .eml .srt .vtt"},
	{viewerImage, "image/jpeg", ".jpg .jpeg"},
	{viewerImage, "image/png", ".png"},
	{viewerImage, "image/gif", ".gif"},
	{viewerImage, "image/webp", ".webp"},
	{viewerImage, "image/avif", ".avif"},
	{viewerImage, "image/bmp", ".bmp"},
	{viewerImage, "image/svg+xml", ".svg"}, // Only an img element shows it. Its URL is a download.
	{viewerVideo, "video/mp4", ".mp4 .m4v .mov"},
	{viewerVideo, "video/webm", ".webm .mkv"},
	{viewerVideo, "video/ogg", ".ogv"},
	{viewerAudio, "audio/mpeg", ".mp3"},
	{viewerAudio, "audio/mp4", ".m4a"},
	{viewerAudio, "audio/ogg", ".ogg .oga .opus"},
	{viewerAudio, "audio/wav", ".wav"},
	{viewerAudio, "audio/flac", ".flac"},
}

// chooseFormat prefers the stored type to the extension. It returns the zero format for a document that can only be downloaded.
func chooseFormat(info *client.Info) format {
	storedType, _, _ := mime.ParseMediaType(info.ContentType) // A malformed type counts as none.
	if strings.HasPrefix(storedType, "text/") {
		storedType = "text/plain"
	}
	index := slices.IndexFunc(viewedFormats, func(f format) bool { return f.mediaType == storedType })
	if extension := strings.ToLower(path.Ext(info.Name)); index < 0 {
		index = slices.IndexFunc(viewedFormats, func(f format) bool { return slices.Contains(strings.Fields(f.extensions), extension) })
	}
	if index < 0 || viewedFormats[index].viewer == viewerText && info.Size > maxViewedTextSize {
		return format{}
	}
	return viewedFormats[index]
}

// getTextType returns the Content-Type of a document that is shown as text, with its stored charset.
func getTextType(info *client.Info) string {
	_, parameters, _ := mime.ParseMediaType(info.ContentType) // A malformed type counts as none.
	return mime.FormatMediaType("text/plain", map[string]string{"charset": cmp.Or(parameters["charset"], "utf-8")})
}
