import { callOperation } from "./api.js";
import { createBadge, createElement, createLink, createNote, createTable, formatNumber, formatTime, getElement } from "./dom.js";

const PAGE_SIZE = 10;

/** Each query has its own container, so a late answer cannot replace the answer to a newer query. */
async function showResult(id, pendingChildren) {
  const container = createElement("div", {}, createNote("Loading."));
  getElement(id).replaceChildren(container);
  try {
    container.replaceChildren(...(await pendingChildren));
  } catch (error) {
    container.replaceChildren(createElement("p", { className: "failure" }, `Cannot read the ${id}: ${error.message}`));
  }
}

export function clearResults(...ids) {
  ids.forEach((id) => getElement(id).replaceChildren());
}

export function showDatabase(database) {
  if (getElement("outcome-database").value !== database) clearResults("outcome");
  getElement("database").value = database;
  getElement("outcome-database").value = database;
  showResult("transactions", loadTransactions(database));
  showResult("history", loadHistory(database));
}

export function showOutcome(database, field, identity) {
  const paragraph = loadOutcome({ database, [field]: identity }).then(([color, state, explanation]) => [
    createElement("p", {}, createBadge(color, state), " ", explanation),
  ]);
  showResult("outcome", paragraph);
}

function describeDelta(delta) {
  const changes = ["created", "truncated", "dropped", "metadata_changed"].filter((flag) => delta[flag]);
  if (delta.added_block_count > 0) changes.push(`+${delta.added_block_count}`);
  if (delta.removed_block_ids.length > 0) changes.push(`−${delta.removed_block_ids.length}`);
  return `${delta.table}: ${changes.join(", ").replace("_", " ")}`;
}

async function loadHistory(database, maxVersion) {
  const { history_page: page } = await callOperation("list_history", { database, max_version: maxVersion, limit: PAGE_SIZE });
  const rows = page.manifests.map((manifest) => [
    manifest.version,
    formatTime(manifest.commit_time_ms),
    manifest.restored_version ? `Restored version ${manifest.restored_version}` : manifest.tables.map(describeDelta).join("; "),
    manifest.request_id,
    manifest.idempotency_key,
    manifest.message,
  ]);
  const showOlder = () => showResult("history", loadHistory(database, String(BigInt(page.manifests.at(-1).version) - 1n)));
  return [
    createElement("h3", {}, "Versions"),
    createTable(["Version", "Committed", "Tables and blocks", "Request id", "Key", "Message"], rows, "No versions."),
    page.has_more ? createLink("Older versions", showOlder) : "",
  ];
}

async function loadTransactions(database, afterId) {
  const { transaction_page: page } = await callOperation("list_transactions", { database, after_id: afterId, limit: PAGE_SIZE });
  const rows = page.transactions.map((transaction) => [
    transaction.id,
    transaction.base_version,
    formatNumber(transaction.batch_count),
    formatNumber(transaction.block_count),
    formatNumber(Number(transaction.stored_bytes)),
    `${formatNumber(transaction.lease_remaining_ms / 1000)} s`,
  ]);
  const showNext = () => showResult("transactions", loadTransactions(database, page.transactions.at(-1).id));
  return [
    createElement("h3", {}, "Open transactions"),
    createTable(["Id", "Base version", "Batches", "Blocks", "Stored bytes", "Lease remaining"], rows, "None."),
    page.has_more ? createLink("More transactions", showNext) : "",
  ];
}

/** Returns a color, a state and an explanation. */
async function loadOutcome(request) {
  try {
    return describeOutcome((await callOperation("get_outcome", request)).outcome, request.request_id);
  } catch (error) {
    if (error.code === "DATABASE_NOT_FOUND") return ["failure", "No such database", "Check its name. This says nothing about the job."];
    if (error.code !== "LEDGER_EXPIRED") throw error;
    return ["warning", "Unknown", `It may have committed. ${error.message}`];
  }
}

function describeCommit({ receipt, undone }, isDropped, requestId) {
  if (!receipt) return ["success", "Committed", "The request took effect."];
  const laterChange = isDropped ? " The database was dropped since." : undone ? " A later version undid its changes." : "";
  const commit = `Version ${receipt.version}, at ${formatTime(receipt.commit_time_ms)}.${laterChange}`;
  if (requestId && receipt.request_id !== requestId.toLowerCase()) {
    return ["warning", "Committed by another request", `This request had no effect. Request ${receipt.request_id || "without an id"} committed its key: ${commit}`];
  }
  return [laterChange ? "warning" : "success", "Committed", commit];
}

function describeOutcome({ state, response, database_dropped: isDropped }, requestId) {
  switch (state) {
    case "COMMITTED":
      return describeCommit(response, isDropped, requestId);
    case "REFUSED":
      return ["failure", "Refused", `It had no effect. ${response.failure.code}: ${response.failure.message}`];
    case "CANCELLED":
      return ["failure", "Cancelled", "It had no effect, and no earlier attempt can take effect. A new call may still commit the key."];
    case "NOT_FOUND":
      return ["warning", "Not found", "No commit is recorded in this database. An attempt may still arrive and commit."];
    default:
      throw new Error(`Outcome state ${state} is unknown`);
  }
}
