/** Import, export and SQL for typed tables. Start at {@link io.varve.sql.VarveSql}. */
package io.varve.sql;
