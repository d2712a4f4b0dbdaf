/**
 * Decides whether a history keeps the promises, in one pass and in memory that grows with the keys
 * and not with the events.
 *
 * <p>Time is an event's place in the history. A write is <em>settled</em> once it was acknowledged
 * or a GET has shown it, and <em>superseded</em> once a write that must be ordered after it is
 * settled. A read may show any write that was sent before it ended, was not refused, and was not
 * superseded when it began.
 */
package quillstone.checker.judge;
