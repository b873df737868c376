package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/rclone/gofakes3"

	"custody/client"
	"custody/internal/frontend/gateway/compat"
	"custody/internal/frontend/gateway/listing"
	"custody/internal/frontend/gateway/payload"
	"custody/internal/frontend/gateway/staging"
)

// S3 error codes that gofakes3 does not define.
const (
	errAccessDenied        gofakes3.ErrorCode = "AccessDenied"
	errConditionalConflict gofakes3.ErrorCode = "ConditionalRequestConflict"
	errListingTooLarge     gofakes3.ErrorCode = "ListingTooLarge"
	errOutcomeUnknown      gofakes3.ErrorCode = "OutcomeUnknown"
	errServiceUnavailable                     = compat.ErrServiceUnavailable
)

// extendedStatuses has the HTTP status of each code for which gofakes3 would send 500.
var extendedStatuses = map[gofakes3.ErrorCode]int{
	errAccessDenied:                  http.StatusForbidden,
	errConditionalConflict:           http.StatusConflict,
	errListingTooLarge:               http.StatusBadRequest,
	compat.ErrOperationAborted:       http.StatusConflict,
	errOutcomeUnknown:                http.StatusServiceUnavailable,
	errServiceUnavailable:            http.StatusServiceUnavailable,
	payload.ErrContentSHA256Mismatch: http.StatusBadRequest,
	payload.ErrSignatureMismatch:     http.StatusForbidden,
}

// errorCodes maps causes to S3 codes. The first match applies.
var errorCodes = []struct {
	cause error
	code  gofakes3.ErrorCode
}{
	{client.ErrOutcomeUnknown, errOutcomeUnknown},
	{client.ErrRefused, errServiceUnavailable},
	{client.ErrNotFound, gofakes3.ErrNoSuchKey},
	{client.ErrDenied, errAccessDenied},
	{client.ErrBucketNotEmpty, gofakes3.ErrBucketNotEmpty},
	{client.ErrPreconditionFailed, gofakes3.ErrPreconditionFailed},
	{client.ErrTooLarge, gofakes3.ErrEntityTooLarge},
	{client.ErrInvalid, gofakes3.ErrInvalidArgument},
	{staging.ErrUnknownUpload, gofakes3.ErrNoSuchUpload},
	{staging.ErrLostPart, gofakes3.ErrInvalidPart},
	{staging.ErrTooLarge, gofakes3.ErrEntityTooLarge},
	{staging.ErrFull, errServiceUnavailable},
	{listing.ErrTooLarge, errListingTooLarge},
	{context.Canceled, errServiceUnavailable},
}

// convertToS3Error returns the S3 error in err's chain, or one with the code of err's cause. err must not be nil.
func convertToS3Error(err error) gofakes3.Error {
	if converted, isConverted := errors.AsType[gofakes3.Error](err); isConverted {
		return converted
	}
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			return &gofakes3.ErrorResponse{Code: entry.code, Message: err.Error()}
		}
	}
	return &gofakes3.ErrorResponse{Code: gofakes3.ErrInternal, Message: err.Error()}
}

// convertError returns err as an S3 error and records its HTTP status. It returns nil for nil.
func (c *call) convertError(err error) gofakes3.Error {
	if err == nil {
		return nil
	}
	converted := c.considerEarlierAttempts(convertToS3Error(err))
	c.errorStatus = cmp.Or(extendedStatuses[converted.ErrorCode()], c.errorStatus)
	if converted.ErrorCode() == gofakes3.ErrInternal {
		// The outermost error of the client package contains the object's name.
		c.logger.Error("S3 request failed", "method", c.method, "cause", errors.Unwrap(err))
	}
	return converted
}
