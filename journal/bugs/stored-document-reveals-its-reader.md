# A stored document connected to another site, or showed a dialog

- **Found by:** Independent testing of the pages, in Chromium.
- **Symptom:** Through a presigned URL, HTML or SVG with `<link rel=preconnect>` or `<iframe>` opened a connection without a click, which reveals the reader's address. A PDF's script could prompt over the signed-in page.
- **Cause:** The gateway showed every type, and relied on a Content-Security-Policy. That governs neither speculative connections nor the PDF viewer. It also sent any header that a Go client had stored, such as `Link` or `Refresh`.
- **Fix:** `webpage.ProtectDocument` makes every response a download unless its type is on a list of types without scripts and references. The page shows HTML as text, SVG only in an `img` element, and no PDF. The gateway sends only the headers that S3 can store.
- **Rejected:** Removing the dangerous parts of a document needs a parser that agrees with every browser's. An embedded PDF renderer would be a large dependency inside the signed-in origin.
- **Cost:** PDFs have no preview. A presigned URL of any other type is an attachment, whatever `Content-Disposition` was stored or requested; its file name is kept.
- **Test:** `TestNoDocumentContactsAnotherSiteOrRunsItsScript`.
