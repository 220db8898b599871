/** The write-ahead log that all shards of one node share: its writer, its readers, trimming and deletion. */
package io.varve.engine.stream;
