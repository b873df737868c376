package session

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSearchPassesItemsThatNeverAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		items := make([]bool, 1024)
		items[len(items)-1] = true
		isFound, err := searchConcurrently(ctx, items, func(ctx context.Context, isMatch bool) (bool, error) {
			if !isMatch {
				<-ctx.Done()
			}
			return ctx.Err() == nil, ctx.Err()
		})
		if !isFound {
			t.Errorf("the search ended with %v, expected the last item", err)
		}
	})
}
