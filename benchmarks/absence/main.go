// Command absence reads the documents that stdin names with the Go package, from the archive of CUSTODY_PROFILE.
// It prints the name of each one whose holder is unreachable, and fails on any other error.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"golang.org/x/sync/errgroup"

	"custody/client"
)

const workerCount = 8

func main() {
	if err := readDocuments(context.Background(), bufio.NewScanner(os.Stdin)); err != nil {
		log.Fatal(err)
	}
}

func readDocuments(ctx context.Context, names *bufio.Scanner) error {
	archive, err := client.Open(ctx, os.Getenv("CUSTODY_PROFILE"), client.Options{})
	if err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(workerCount)
	for names.Scan() {
		name := names.Text()
		workers.Go(func() error {
			reader, err := archive.Get(ctx, name, client.GetOptions{})
			if err == nil {
				defer reader.Close()
				_, err = io.Copy(io.Discard, reader)
			} else if client.GetCode(err) == client.CodeHolderUnreachable {
				_, err = fmt.Println(name)
			}
			return err
		})
	}
	return errors.Join(workers.Wait(), names.Err(), archive.Close())
}
