/**
 * The {@code registration} command, which generates, imports, replays, exports and checks a
 * university's data. Start from {@link RegistrationCommand}.
 */
package dev.tenure.examples.registration.cli;
