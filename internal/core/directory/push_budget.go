package directory

import (
	"time"

	"custody/internal/base/tokenbucket"
)

// Each entry that a peer pushes to its links takes one token. The refill rates exceed the changes of 20,000 peers with a churn of 5% an hour.
// Routes have few tokens, because an exchange transfers each of them once, and a push about three times.
var (
	recordBudget = tokenbucket.Bucket{Capacity: 512, RefillInterval: 250 * time.Millisecond}
	routeBudget  = tokenbucket.Bucket{Capacity: 16, RefillInterval: 4 * time.Second}
)
