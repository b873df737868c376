// Command listing stores the documents of measure.sh, which are too many to import as files.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	"custody/client"
)

func main() {
	bucket := flag.String("bucket", "", "store the documents in this bucket, through $CUSTODY_PROFILE")
	documentCount := flag.Int("count", 0, "number of documents")
	directorySize := flag.Int("directory-size", 1000, "number of documents in each directory")
	flag.Parse()
	archive, err := client.Open(context.Background(), os.Getenv("CUSTODY_PROFILE"), client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	namesByGroup := make([][]string, archive.GetGroupCount())
	for index := range *documentCount {
		name := fmt.Sprintf("%s/%d/scan-%07d.tif", *bucket, index / *directorySize, index)
		namesByGroup[archive.GetGroup(name)] = append(namesByGroup[archive.GetGroup(name)], name)
	}
	writer := archive.NewBulkWriter(context.Background())
	for group, names := range namesByGroup {
		for _, name := range names {
			writer.Put(name, strings.NewReader(name), client.PutOptions{}, func(_ client.Info, err error) {
				if err != nil {
					log.Fatal(err)
				}
			})
		}
		writer.FlushGroup(client.GroupID(group))
	}
	writer.Flush()
	_ = archive.Close() // It never fails.
}
