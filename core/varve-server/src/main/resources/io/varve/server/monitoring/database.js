import { callOperation, fetchJson } from "./api.js";
import { createElement, createTable, formatNumber, formatTime, getElement } from "./dom.js";
import { createViewLink } from "./view.js";

const PAGE_SIZE = 25;

export const selectDatabase = (database) => ({ database, max_version: "", min_version: "", after_transaction: "" });

export const createDatabaseLink = (name) =>
  Object.assign(createViewLink(name, selectDatabase(name)), { onclick: () => getElement("database-form").scrollIntoView() });

const createLinks = (...links) => createElement("nav", {}, ...links.filter(Boolean));

export async function loadDatabases(prefix = "", after = "", order = "name") {
  const page = await fetchJson(`status/databases?${new URLSearchParams({ prefix, after, order })}`);
  // A name may start or end with a space, so the trimmed prefix is only the second choice.
  if (page.databases.length === 0 && prefix !== prefix.trim()) return loadDatabases(prefix.trim(), after, order);
  const rows = page.databases.map((database) => [
    createDatabaseLink(database.name),
    database.version,
    formatTime(database.commit_time_ms),
    ...[database.stored_bytes, database.commit_count, database.read_count].map(formatNumber),
  ]);
  return [
    page.errors.length > 0 ? createElement("p", { className: "failure" }, `The list is incomplete: ${page.errors[0]}`) : "",
    createTable(["Database", "Version", "Last commit", "Stored bytes", "Commits", "Block reads"], rows, "No databases."),
    createLinks(
      after && createViewLink("First databases", { after_database: "" }),
      page.has_more && createViewLink("Next databases", { after_database: page.databases.at(-1).name }),
    ),
  ];
}

/** Retries with the trimmed name, because a pasted one often has a space. */
async function callOnDatabase(operation, database, fields) {
  try {
    return await callOperation(operation, { database, ...fields });
  } catch (error) {
    const isUnknown = ["DATABASE_NOT_FOUND", "PERMISSION_DENIED", "INVALID_ARGUMENT"].includes(error.code);
    if (!isUnknown || database === database.trim()) throw error;
    return callOnDatabase(operation, database.trim(), fields);
  }
}

function describeRestore(manifest) {
  const tables = manifest.restored_tables?.length ? ` of ${manifest.restored_tables.join(", ")}` : "";
  return `Restored version ${manifest.restored_version}${tables}`;
}

function describeDelta(delta) {
  const changes = ["created", "truncated", "dropped", "metadata_changed"].filter((flag) => delta[flag]);
  if (delta.added_block_count > 0) changes.push(`+${delta.added_block_count}`);
  if (delta.removed_block_ids.length > 0) changes.push(`−${delta.removed_block_ids.length}`);
  if (delta.marked_row_count > 0) changes.push(`${delta.marked_row_count} ${delta.marked_row_count === 1 ? "row" : "rows"} replaced or deleted`);
  return `${delta.table}: ${changes.join(", ").replace("_", " ")}`;
}

/** Lists the page that ends at maxVersion or starts at minVersion, or else the newest one. */
export async function loadHistory(database, maxVersion, minVersion) {
  const isAscending = Boolean(minVersion);
  const { history_page: page } = await callOnDatabase("list_history", database, {
    max_version: maxVersion,
    min_version: minVersion,
    oldest_first: isAscending,
    limit: PAGE_SIZE,
  });
  const manifests = isAscending ? page.manifests.toReversed() : page.manifests;
  const rows = manifests.map((manifest) => [
    manifest.version,
    formatTime(manifest.commit_time_ms),
    manifest.restored_version ? describeRestore(manifest) : manifest.tables.map(describeDelta).join("; "),
    manifest.request_id,
    manifest.idempotency_key,
    manifest.message,
  ]);
  const hasNewer = rows.length > 0 && (isAscending ? page.has_more : maxVersion);
  const hasOlder = rows.length > 0 && (isAscending ? manifests.at(-1).version !== "0" : page.has_more);
  return [
    createElement("h3", {}, "Versions"),
    createLinks(
      (maxVersion || minVersion) && createViewLink("Newest versions", { max_version: "", min_version: "" }),
      hasNewer && createViewLink("Newer versions", { max_version: "", min_version: String(BigInt(manifests[0].version) + 1n) }),
      hasOlder && createViewLink("Older versions", { min_version: "", max_version: String(BigInt(manifests.at(-1).version) - 1n) }),
    ),
    createTable(["Version", "Committed", "Tables and blocks", "Request id", "Key", "Message"], rows, "No versions."),
  ];
}

export async function loadTransactions(database, afterId) {
  const { transaction_page: page } = await callOnDatabase("list_transactions", database, { after_id: afterId, limit: PAGE_SIZE });
  const rows = page.transactions.map((transaction) => [
    transaction.id,
    transaction.base_version,
    formatNumber(transaction.batch_count),
    formatNumber(transaction.block_count),
    formatNumber(Number(transaction.stored_bytes)),
    `${formatNumber(transaction.lease_remaining_ms / 1000)} s`,
  ]);
  return [
    createElement("h3", {}, "Open transactions"),
    createLinks(
      afterId && createViewLink("First transactions", { after_transaction: "" }),
      page.has_more && createViewLink("Next transactions", { after_transaction: page.transactions.at(-1).id }),
    ),
    createTable(["Id", "Base version", "Batches", "Blocks", "Stored bytes", "Lease remaining"], rows, "None."),
  ];
}
