/**
 * Searches over a snapshot. The {@link SnapshotSearcher} pins one and queues a {@link JobExecution}
 * for each job. That runs a {@link TermSurvey} or a {@link HitSearch} in short steps, a window of
 * documents or one hit's text at a time. Between steps the {@link SearchScheduler} may put it in
 * the {@link CostlyBacklog}, behind cheaper ones. Its account may end it at any time.
 */
package quillstone.search;
