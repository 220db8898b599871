/** The parts with which a node shares its memory, CPU time and store bandwidth between databases (docs/flow-control.md). */
package io.varve.engine.flow;
