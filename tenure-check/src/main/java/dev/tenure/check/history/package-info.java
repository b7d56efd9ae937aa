/**
 * Checks a recorded history against the promises, independently of the testkit's checkers. Start
 * from {@link HistoryChecker}.
 */
package dev.tenure.check.history;
