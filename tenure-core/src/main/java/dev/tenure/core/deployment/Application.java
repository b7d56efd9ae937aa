package dev.tenure.core.deployment;

import dev.tenure.core.execution.ApplicationRunner;
import dev.tenure.core.hook.ApplicationCode;

/** One version of the application, loaded on this node. */
public record Application(CodeBundle bundle, ApplicationCode code, ApplicationRunner runner) {}
