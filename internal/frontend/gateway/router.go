package gateway

import (
	"context"
	"net/http"
	"strings"

	"custody/internal/frontend/readingpage"
)

// newRouter serves the reading page beside the S3 API, and logs the requests of both if config.AccessLog is set.
func newRouter(ctx context.Context, config Config, s3 http.Handler) http.Handler {
	page := readingpage.NewHandler(ctx, readingpage.Config{Client: config.Client, AccessKey: config.AccessKey, SecretKey: config.SecretKey})
	router := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasPrefix(request.URL.Path, readingpage.Path) && !isSigned(request):
			page.ServeHTTP(response, request)
		case request.URL.Path == "/" && !isSigned(request) && strings.Contains(request.Header.Get("Accept"), "text/html"):
			http.Redirect(response, request, readingpage.Path, http.StatusFound)
		default:
			s3.ServeHTTP(response, request)
		}
	})
	if config.AccessLog == nil {
		return router
	}
	return &accessLogger{next: router, output: config.AccessLog, logger: config.Logger}
}

func isSigned(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Authorization"), "AWS") || request.URL.Query().Has("X-Amz-Signature")
}
