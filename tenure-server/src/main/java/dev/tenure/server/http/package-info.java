/**
 * The HTTP endpoint, and the conversion between JSON and application values. Start from {@link
 * HttpEndpoint} and {@link EventRoutes}.
 */
package dev.tenure.server.http;
