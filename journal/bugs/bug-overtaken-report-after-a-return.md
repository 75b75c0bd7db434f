# An overtaken report after a return to service

Seed 500710578 of the search that edits every column broke promise 3. A lone server answered from report 15 of a sensor after report 24 had been acknowledged.
Two earlier runs of 5,040 seeds had not met it.

The sensor had returned to service 70 ms before. That drops its evidence, and keeps the number of its latest report.
A report that has been overtaken is normally harmless, since its samples are older than those in hand. With none in hand, it became the latest evidence, and the sensor's `max_rate` carried it forward.

The first guess was that the mark had left old evidence behind, but `Remark` drops all of it.
`Store.report` now ignores an overtaken report whenever the sensor has no evidence, whatever dropped it. Reads on demand already ignored such reports.

The seed is now `TestLateReportIsNotUsedAfterAReturnToService`, and 5,040 new seeds of that search pass.
