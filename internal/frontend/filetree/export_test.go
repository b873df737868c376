package filetree

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"custody/client"
	"custody/test/testassert"
)

func TestConcurrentExportsReplaceNoFile(t *testing.T) {
	job := &exporter{root: testassert.RequireValue(os.OpenRoot(t.TempDir()))}
	defer job.root.Close()
	for round := range 500 {
		var results [8]error
		var renames sync.WaitGroup
		path, start := fmt.Sprint(round), make(chan struct{})
		for index := range results {
			temporaryPath := fmt.Sprint(path, "-", index)
			testassert.RequireNoError(t, job.root.WriteFile(temporaryPath, []byte{byte(index)}, fileMode))
			renames.Go(func() {
				<-start
				results[index] = job.renameFile(temporaryPath, path, client.Info{})
			})
		}
		close(start)
		renames.Wait()
		writerIndex := int(testassert.RequireValue(job.root.ReadFile(path))[0])
		for index, err := range results {
			if index == writerIndex && err != nil || index != writerIndex && !errors.Is(err, errFileConflict) {
				t.Fatalf("results are %v, expected a conflict for each export but %d, whose contents the file has", results, writerIndex)
			}
		}
	}
}
