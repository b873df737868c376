package filetree

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func readTestTable(t *testing.T, text string) (*MetadataTable, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "metadata.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadMetadataTable(path, filepath.Dir(path))
}

func TestMetadataTableReadsWhatSpreadsheetsSave(t *testing.T) {
	const expected = "text/plain map[date-created:1921 kept:yes title:a, b]"
	for _, text := range []string{
		"path,title,date-created,content-type\nbox/café,\"a, b\",1921,text/plain\n",
		"\ufeffInventory;;\r\n\r\n File Name ;TITLE;Date: created;Content Type;;\r\n.\\box\\café ;a, b; 1921 ;text/plain;;\r\n;;;\r\n",
		"title\tdate created\tempty\tcontent-type\tfile\ra, b\t1921\t\ttext/plain\tbox/cafe\u0301",
		"path,title,\"Date\ncreated\",content-type,omitted\nbox//café,\"a, b\",1921,text/plain",
	} {
		table, err := readTestTable(t, text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		entry := treeEntry{Path: "box/café", Attributes: attributeEntry{Metadata: map[string]string{"title": "old", "kept": "yes"}}}
		table.applyRow(&entry)
		if actual := fmt.Sprint(entry.Attributes.ContentType, " ", entry.Attributes.Metadata); actual != expected || table.checkAllRowsUsed("") != nil {
			t.Errorf("%q gives %q, expected %q", text, actual, expected)
		}
	}
}

func TestMetadataTableFindsItsDelimiterBesideOthersInATitle(t *testing.T) {
	for _, text := range []string{
		"path;Author (surname, name)\na;Roe, Ada\n",
		"path\tAuthor (surname, name)\na\tRoe, Ada\n",
		"name;Author (surname, name)\na;Roe, Ada\n",
		"name;Author (surname, path, year)\na;Roe, Ada\n",
		"path,Author (surname; name)\na,Roe; Ada\n",
	} {
		table, err := readTestTable(t, text)
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		entry := treeEntry{Path: "a"}
		if table.applyRow(&entry); !strings.Contains(fmt.Sprint(entry.Attributes.Metadata), ":Roe") {
			t.Errorf("%q gives the file the metadata %v, expected its author", text, entry.Attributes.Metadata)
		}
	}
}

func TestMetadataTableNamesTheLineThatItRefuses(t *testing.T) {
	for text, expected := range map[string]string{
		"title\na":                 `no header row has a column "path"`,
		"path,title\n":             "no row",
		"x\npath,Title,title\na,,": `line 2: column 3, "title"`,
		"path,mtime\na,1":          "describes the file itself",
		"path,title\na,b\n\n./a,c": `line 4: the path "a" is also on line 2`,
		"path,title\na,b,c":        "line 2: row has 3 fields",
		"path,title\n,b":           `line 2: the column "path" is empty`,
		"path,\na,b":               `line 2: the value "b" has the key ""`,
		"path,title\na,\x1b":       "control characters",
		"path,title\na,caf\xe9":    "not UTF-8",
		"path,title\na,\"b\nc,d\n": "line 2",
		"path,title\na," + strings.Repeat("x", maxMetadataSize): "expected at most",
	} {
		if _, err := readTestTable(t, text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.40q has the error %v, expected %q in it", text, err, expected)
		}
	}
}
