package webpage

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"custody/client"
	"custody/internal/protocol"
)

// WriteJSON answers with the JSON form of value.
func WriteJSON(response http.ResponseWriter, value any) {
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(value) // A failure means that the browser has disconnected.
}

// GetErrorStatus returns the HTTP status for an error of the archive.
func GetErrorStatus(err error) int {
	switch {
	case errors.Is(err, client.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, client.ErrInvalid):
		return http.StatusBadRequest
	case protocol.GetCode(err) == protocol.CodeDenied:
		return http.StatusForbidden
	}
	return http.StatusServiceUnavailable
}

// SelectPage returns a copy of the existing page that is nearest to the parameter "page", because tables shrink.
func SelectPage[Row any](request *http.Request, rows []Row, pageRowCount int) (selected []Row, pageIndex, pageCount int) {
	pageCount = (len(rows) + pageRowCount - 1) / pageRowCount
	pageIndex, _ = strconv.Atoi(request.FormValue("page")) // An absent or malformed index selects the first page.
	pageIndex = max(0, min(pageIndex, pageCount-1))
	rows = rows[pageIndex*pageRowCount:]
	return append([]Row{}, rows[:min(pageRowCount, len(rows))]...), pageIndex, pageCount
}
