package clients

import (
	"context"
	"errors"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"custody/client"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const classifiedBucket, classifiedName = "classes", "classes/document"

// expectOnlyClass checks that err matches the class expected, no other class, and each of causes.
func expectOnlyClass(t *testing.T, call string, err, expected error, causes ...error) {
	t.Helper()
	classes := slices.DeleteFunc([]error{
		client.ErrNotFound, client.ErrRefused, client.ErrOutcomeUnknown, client.ErrPreconditionFailed, client.ErrDenied, client.ErrInvalid, client.ErrLocal,
	}, func(class error) bool { return !errors.Is(err, class) })
	if !slices.Equal(classes, []error{expected}) {
		t.Errorf("%s: error %v has the classes %v, expected only %q", call, err, classes, expected)
	}
	for _, cause := range causes {
		if !errors.Is(err, cause) {
			t.Errorf("%s: error %v does not match %q", call, err, cause)
		}
	}
}

// callEveryMethod concurrently calls each method of archive that takes a context and can fail, and passes its error to check.
func callEveryMethod(ctx context.Context, archive *client.Client, check func(method string, err error)) {
	var calls sync.WaitGroup
	for method, function := range reflect.ValueOf(archive).Methods() {
		if method.Name == "FindLoss" {
			continue // Its error is a finding, and nil if it has none.
		}
		if signature := function.Type(); signature.NumIn() > 0 && signature.In(0) == reflect.TypeFor[context.Context]() && canFail(signature) {
			calls.Go(func() {
				results := function.Call(createArguments(ctx, method.Name, signature))
				check(method.Name, extractError(results[len(results)-1]))
			})
		}
	}
	calls.Wait()
}

// canFail reports whether the last result of a method is an error or yields errors.
func canFail(signature reflect.Type) bool {
	if signature.NumOut() == 0 {
		return false
	}
	switch last := signature.Out(signature.NumOut() - 1); last {
	case reflect.TypeFor[error](), reflect.TypeFor[*client.BulkWriter](), reflect.TypeFor[*client.BulkReader]():
		return true
	default:
		return last.CanSeq2()
	}
}

func createArguments(ctx context.Context, method string, signature reflect.Type) []reflect.Value {
	arguments := []reflect.Value{reflect.ValueOf(ctx)}
	for index := 1; index < signature.NumIn(); index++ {
		argument := reflect.New(signature.In(index)).Elem()
		switch {
		case argument.Type() == reflect.TypeFor[io.Reader]():
			argument.Set(reflect.ValueOf(strings.NewReader("replacement")))
		case argument.Kind() == reflect.String && strings.Contains(method, "Bucket"):
			argument.SetString(classifiedBucket)
		case argument.Kind() == reflect.String:
			argument.SetString(classifiedName)
		}
		arguments = append(arguments, argument)
	}
	return arguments
}

// extractError uses the last result of a method until it yields an error or ends.
func extractError(result reflect.Value) (err error) {
	switch value := result.Interface().(type) {
	case nil:
	case error:
		return value
	case *client.BulkWriter:
		value.Put(classifiedName, strings.NewReader("replacement"), client.PutOptions{}, func(_ client.Info, putErr error) { err = putErr })
		value.Flush()
	case *client.BulkReader:
		value.Get(client.Record{Info: client.Info{Name: classifiedName}, Holder: 1}, func(_ *client.Reader, getErr error) { err = getErr })
		value.Close()
	default:
		for _, element := range result.Seq2() {
			err, _ = element.Interface().(error)
		}
	}
	return err
}

func TestEveryCallIsRefusedIfItCannotProceed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Parity: true, GroupCount: 1, PausesRotation: true}) // Without parity, AwaitProtection asks no group.
	documents := testcluster.Documents{classifiedName: []byte("original")}
	cluster.PutDocuments(documents)
	expectRefusals := func(ctx context.Context, condition string, archive *client.Client, causes ...error) {
		callEveryMethod(ctx, archive, func(method string, err error) {
			expectedClass := client.ErrRefused
			if method == "ResolvePut" { // A refusal would state that the put was not applied.
				expectedClass = client.ErrOutcomeUnknown
			}
			expectOnlyClass(t, method+" "+condition, err, expectedClass, causes...)
		})
	}
	openClient := func() *client.Client {
		return cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{Timeout: 2 * time.Second})
	}

	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	expectRefusals(cancelled, "with a cancelled context", cluster.Client, context.Canceled)
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	expectRefusals(expired, "with an expired context", cluster.Client, context.DeadlineExceeded)
	_, err := client.Open(expired, cluster.GetClientProfilePath(), client.Options{})
	expectOnlyClass(t, "Open with an expired context", err, client.ErrRefused, context.DeadlineExceeded)
	closed, shortTimeoutClient := openClient(), openClient()
	testassert.RequireNoError(t, closed.Close())
	expectRefusals(t.Context(), "after Close", closed)

	for _, witness := range cluster.GetWitnesses(0)[:2] {
		witness.Kill()
	}
	expiring, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	expectRefusals(expiring, "whose context expires", cluster.Client, context.DeadlineExceeded)
	expectRefusals(t.Context(), "without a majority", shortTimeoutClient)

	cluster.StartAllPeers()
	cluster.ExpectDocuments(documents)
}

// cancellingReader yields zeros, and calls cancel after remainingSize bytes.
type cancellingReader struct {
	remainingSize int
	cancel        func()
}

func (r *cancellingReader) Read(buffer []byte) (int, error) {
	r.remainingSize -= len(buffer)
	if r.remainingSize <= 0 {
		r.cancel()
	}
	clear(buffer)
	return len(buffer), nil
}

func TestFailuresOnTheClientsMachineHaveAClass(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true})
	archive, absentPath := cluster.Client, filepath.Join(t.TempDir(), "absent")
	documents := testcluster.Documents{classifiedName: harness.GenerateSeededBytes(1, 4<<20)}
	cluster.PutDocuments(documents)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, err := archive.Get(ctx, classifiedName, client.GetOptions{})
	testassert.RequireNoError(t, err)
	_, err = archive.Put(ctx, classifiedName, &cancellingReader{4 << 20, cancel}, client.PutOptions{})
	expectOnlyClass(t, "Put whose context ends during sealing", err, client.ErrRefused, context.Canceled)
	_, err = io.ReadAll(reader)
	expectOnlyClass(t, "Read whose context has ended", err, client.ErrRefused, context.Canceled)
	testassert.RequireNoError(t, reader.Close())
	_, err = io.ReadAll(reader)
	expectOnlyClass(t, "Read after Close", err, client.ErrInvalid)

	cause := errors.New("the caller's failure")
	_, err = archive.Put(t.Context(), classifiedName, iotest.ErrReader(cause), client.PutOptions{})
	expectOnlyClass(t, "Put of a failing reader", err, client.ErrLocal, cause)
	_, err = harness.PutText(t.Context(), archive, classifiedName, "text", client.PutOptions{Finalize: func(*client.Attributes) error { return cause }})
	expectOnlyClass(t, "Put with a failing Finalize", err, client.ErrLocal, cause)
	_, err = archive.MatchContents(reader.Info, iotest.ErrReader(cause))
	expectOnlyClass(t, "MatchContents of a failing reader", err, client.ErrLocal, cause)
	unspooled := cluster.OpenClient(cluster.GetClientProfilePath(), client.Options{SpoolDirectory: absentPath})
	_, err = harness.PutText(t.Context(), unspooled, classifiedName, strings.Repeat("x", 2<<20), client.PutOptions{})
	expectOnlyClass(t, "Put without a spool directory", err, client.ErrLocal)

	_, err = client.Open(t.Context(), absentPath, client.Options{})
	expectOnlyClass(t, "Open of an absent profile", err, client.ErrInvalid)
	err = extractError(reflect.ValueOf(archive.ListGroup(t.Context(), 1, client.ListOptions{})))
	expectOnlyClass(t, "ListGroup of an absent group", err, client.ErrInvalid)
	cluster.ExpectDocuments(documents)
}

func TestOpenOutlastsAnOutageWithinItsTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartSmallCluster(t, false)
	harness.KillEachPeer(cluster.GetPeers())
	results := make(chan error, 1)
	go func() {
		archive, err := client.Open(t.Context(), cluster.GetClientProfilePath(), client.Options{Timeout: 2 * time.Minute})
		if err == nil {
			err = archive.Close()
		}
		results <- err
	}()
	time.Sleep(2 * time.Second)
	harness.StartEachPeer(cluster, cluster.GetPeers())
	testassert.RequireNoError(t, <-results)
}
