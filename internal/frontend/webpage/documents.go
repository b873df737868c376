package webpage

import (
	"mime"
	"net/http"
	"slices"
	"strings"
)

const documentPolicy = "default-src 'none'; img-src 'self' data:; media-src 'self'; style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; " +
	"frame-ancestors 'self'; sandbox allow-same-origin allow-downloads"

// passiveMediaTypes can contain neither a script nor a reference that a browser follows. documentPolicy is not enough for the others:
// it does not stop the connections of a preconnect link or a frame in HTML, XML or SVG, or the dialogs of a PDF's script.
var passiveMediaTypes = []string{
	"text/plain", "application/json",
	"image/jpeg", "image/png", "image/gif", "image/webp", "image/avif", "image/bmp",
	"video/mp4", "video/webm", "video/ogg", "audio/mpeg", "audio/mp4", "audio/ogg", "audio/wav", "audio/flac",
}

// ProtectDocument completes the header of a stored document, so that a browser downloads it unless its Content-Type is passive.
// An img element ignores Content-Disposition, and shows an SVG without its scripts and references.
func ProtectDocument(header http.Header) {
	header.Set("Content-Security-Policy", documentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	contentType := header.Get("Content-Type")
	// A browser takes the last of several types that commas separate.
	if mediaType, _, _ := mime.ParseMediaType(contentType); slices.Contains(passiveMediaTypes, mediaType) && !strings.Contains(contentType, ",") {
		return
	}
	disposition := "attachment"
	if _, parameters, hasParameters := strings.Cut(header.Get("Content-Disposition"), ";"); hasParameters {
		disposition += ";" + parameters
	}
	header.Set("Content-Disposition", disposition)
}
