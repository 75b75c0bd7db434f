# Open consoles, or many alarms, outlasted every scrape

**Who found it.** The check at the peak, with a real Prometheus.

**How it showed.** With 20,000 groups and twenty open consoles, no scrape ended within its 5 s, so an alarm that began fired no alert. With 100,000 alarms on, that needed no console.

**The cause.** A scrape had the same share of 24 MB a second as each console, and competed with them for places. The pace was counted before compression, so no page of over 120 MB could be in time.
Each console also fetched every group of every question each second, in every view.

**The fix.** Scrapes have a limiter of their own. They are charged for the time that their pages really take, after compression.
Outside its view of the alarms, the console asks for `/v1/questions?brief=true`, which leaves out the quiet parts.

**What it costs.** Scrapes may now take up to three tenths of a server's cores, beside what downloads take.

**The tests.** `TestScrapeIsPromptWhileOtherReadsHaveNoRoom`, `TestLargestScrapeEndsInTime`, `TestBriefListKeepsAllThatNeedsAttention`, and the console's "only the alarms' own view asks for the rows that are quiet".
