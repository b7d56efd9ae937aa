/** An example application: customers, accounts and transfers. Start from {@link Bank}. */
package dev.tenure.examples.bank;
