/** A real browser for the tests of web pages. */
package dev.tenure.browser;
