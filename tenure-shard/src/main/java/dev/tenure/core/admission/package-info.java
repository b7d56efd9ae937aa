/**
 * Admits client requests and follow-ups as events, and stores their outcomes so that each takes
 * effect once. It runs on the event loop of the shard's leader. Start from {@link RequestAdmission}
 * and {@link FollowUpScheduler}.
 */
package dev.tenure.core.admission;
