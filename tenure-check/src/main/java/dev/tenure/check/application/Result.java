package dev.tenure.check.application;

import java.util.List;

/**
 * What an event observed.
 *
 * @param version the application version that ran it
 * @param tokens for each step, the register's value before the step
 */
public record Result(int version, List<Long> tokens, boolean wasTimerCancelled) {}
