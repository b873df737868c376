// Package testpriority keeps deterministic tests, which only need CPU time, from starving the tests that run on a real clock beside them.
package testpriority

import (
	"flag"
	"log"
	"testing"
)

// LowerPriority gives this process and its future children the lowest scheduling priority. TestMain calls it.
// A run with -short or -run keeps its priority, because it is not part of the whole suite.
func LowerPriority() {
	if flag.Parse(); testing.Short() || flag.Lookup("test.run").Value.String() != "" {
		return
	}
	if err := setLowestPriority(); err != nil {
		log.Printf("the tests keep their scheduling priority: %v", err)
	}
}
