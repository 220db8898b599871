/** The steps of reads and mutations, their re-sends, and what their responses prove. Not public API. */
package io.varve.client.internal.call;
