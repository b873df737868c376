package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync/atomic"

	"custody/client"
)

// openArchive uses the profile in $CUSTODY_PROFILE, such as the client.toml that 'custody dev' writes.
func openArchive(ctx context.Context) *client.Client {
	archive, err := client.Open(ctx, os.Getenv("CUSTODY_PROFILE"), client.Options{})
	checkError(err)
	return archive
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Example() {
	ctx := context.Background()
	archive := openArchive(ctx)
	defer archive.Close()

	info, err := archive.Put(ctx, "letters/1921/june.txt", strings.NewReader("hello"), client.PutOptions{ContentType: "text/plain"})
	checkError(err)
	fmt.Println(info.Size, info.GetETag())

	reader, err := archive.Get(ctx, "letters/1921/june.txt", client.GetOptions{Offset: 1, Length: 3})
	checkError(err)
	defer reader.Close()
	contents, err := io.ReadAll(reader)
	checkError(err)
	fmt.Println(string(contents), reader.ContentType)
	// Output:
	// 5 5d41402abc4b2a76b9719d911017c592
	// ell text/plain
}

func ExampleRequireVersion() {
	ctx := context.Background()
	archive := openArchive(ctx)
	defer archive.Close()

	draft, err := archive.Put(ctx, "notes/index.txt", strings.NewReader("draft"), client.PutOptions{})
	checkError(err)
	options := client.PutOptions{Precondition: client.RequireVersion(draft.Version)}
	for _, text := range []string{"first edit", "conflicting edit"} {
		_, err := archive.Put(ctx, "notes/index.txt", strings.NewReader(text), options)
		fmt.Printf("%s: %s\n", text, client.GetCode(err))
	}
	// Output:
	// first edit: ok
	// conflicting edit: precondition_failed
}

func ExampleToken() {
	ctx := context.Background()
	archive := openArchive(ctx)
	defer archive.Close()

	// With the token, a retry neither applies twice nor fails its own precondition.
	options := client.PutOptions{Token: client.NewToken()}
	_, err := archive.Put(ctx, "notes/receipt.txt", strings.NewReader("paid"), options)
	for errors.Is(err, client.ErrOutcomeUnknown) {
		_, err = archive.Put(ctx, "notes/receipt.txt", strings.NewReader("paid"), options)
	}
	fmt.Println(client.GetCode(err))
	// Output: ok
}

func ExampleBulkWriter() {
	ctx := context.Background()
	archive := openArchive(ctx)
	defer archive.Close()

	writer := archive.NewBulkWriter(ctx)
	for page := range 1000 {
		name := fmt.Sprintf("scans/page-%04d", page)
		writer.Put(name, strings.NewReader("contents"), client.PutOptions{}, func(_ client.Info, err error) { checkError(err) })
	}
	writer.Flush()

	var count int
	for _, err := range archive.List(ctx, client.ListOptions{Prefix: "scans/page-00"}) {
		checkError(err)
		count++
	}
	fmt.Println(count)
	// Output: 100
}

func ExampleBulkReader() {
	ctx := context.Background()
	archive := openArchive(ctx)
	defer archive.Close()
	for _, name := range []string{"diary/monday", "diary/tuesday"} {
		_, err := archive.Put(ctx, name, strings.NewReader("rain"), client.PutOptions{})
		checkError(err)
	}

	var byteCount atomic.Int64
	bulk := archive.NewBulkReader(ctx)
	for record, err := range archive.List(ctx, client.ListOptions{Prefix: "diary/"}) {
		checkError(err)
		bulk.Get(record, func(reader *client.Reader, err error) {
			checkError(err)
			count, err := io.Copy(io.Discard, reader)
			checkError(err)
			byteCount.Add(count)
		})
	}
	bulk.Close()
	fmt.Println(byteCount.Load())
	// Output: 8
}
