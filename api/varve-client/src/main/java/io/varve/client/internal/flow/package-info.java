/** The timers, windows and budgets that decide when a client sends (api/varve-client/README.md). Not public API. */
package io.varve.client.internal.flow;
