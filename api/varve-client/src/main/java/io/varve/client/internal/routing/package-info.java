/** The choice of a node for each attempt, and the detection of failed nodes and new leaders. Not public API. */
package io.varve.client.internal.routing;
