/**
 * An example application: a university's course registration. Start from {@link University}.
 *
 * <p>While a course or its quota has no seat, no waiting student gets an offer, and a swap must
 * leave a seat for each student who waits ahead of it. If the seat of a withdrawn offer passes to
 * another section, {@link Section#getWaitlist} shows it there after a follow-up event, but the
 * student can take it at once.
 */
package dev.tenure.examples.registration;
