# A slow scroll page is short, so the export stops early

**Found by** a tester, a model. Its case is `a-slow-scroll-page-is-short-so-the-export-stops-early`.

**How it showed.** After a pause of the coordinator, a complete page in the middle of a list had 98 of 100 hits.

**Cause.** `ListedPage` stopped filling a page up once half of its time had gone.

**Fix.** Only a page that is partial anyway stops early. Any other is filled up, or is an error that can be asked again.

**Test.** `ExportTest.aSlowPageIsStillFilledUp`

**Cost.** Such a page may get a 503.
