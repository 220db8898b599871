import { callOperation, fetchJson, hasToken, setToken } from "./api.js";
import { createChart } from "./chart.js";
import { clearResults, showDatabase, showOutcome } from "./database.js";
import { createBadge, createElement, createLink, createTable, formatNumber, getElement, handleSubmit, updateChildren } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
const RATE_SERIES = [
  { field: "commit_rate", label: "Commits", color: "accent" },
  { field: "replay_rate", label: "Replays", color: "warning" },
  { field: "failure_rate", label: "Failed attempts", color: "failure" },
];
const LATENCY_SERIES = [
  { field: "p50_ms", label: "Median", color: "accent" },
  { field: "p99_ms", label: "99th percentile", color: "warning" },
];

const updateElement = (id, ...children) => updateChildren(getElement(id), children);

function createFigures(figures) {
  return Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, formatNumber(value))),
  );
}

function renderCluster({ cluster_id: clusterId, responder_id: nodeId, nodes, shards }) {
  updateElement("identity", new Text(`Node ${nodeId} of cluster ${clusterId}`));
  const shardsByLeader = Map.groupBy(shards, (shard) => shard.leader_id);
  const listShards = (leaderId) => (shardsByLeader.get(leaderId) ?? []).map(({ shard }) => shard);
  const figures = {
    "Live nodes": nodes.length,
    Shards: shards.length,
    "Without a leader": listShards("").length,
    "Handovers due": shards.filter((shard) => shard.leader_id && shard.leader_id !== shard.preferred_leader_id).length,
  };
  updateElement("cluster-figures", ...createFigures(figures));
  const rows = nodes
    .toSorted((first, second) => first.address.localeCompare(second.address, "en", { numeric: true }))
    .map((node) => [
      node.id === nodeId ? `${node.address} (this node)` : createElement("a", { className: "accent", href: `//${node.http_address}/` }, node.address),
      node.id,
      listShards(node.id).join(", ") || "None",
    ]);
  if (shardsByLeader.has("")) rows.unshift([createBadge("failure", "No leader"), "", listShards("").join(", ")]);
  updateElement("nodes", createTable(["Address", "Id", "Leads shards"], rows, "No nodes."));
}

function renderReport({ checks, mutation_counts: counts, samples, busiest_databases: databases }) {
  const failedChecks = checks.filter((check) => !check.passed).map((check) => check.name).join(", ");
  updateElement("readiness", failedChecks ? createBadge("failure", `Not ready: ${failedChecks}`) : createBadge("success", "Ready"));
  const figures = {
    Applied: counts.applied,
    Replayed: counts.replayed,
    "Refused or invalid": counts.refused + counts.invalid + counts.identity_reused,
    "Not admitted": counts.not_admitted,
    Uncertain: counts.uncertain,
  };
  updateElement("node-figures", ...createFigures(figures));
  updateElement("rate-chart", ...createChart(samples, RATE_SERIES));
  updateElement("latency-chart", ...createChart(samples, LATENCY_SERIES));
  const rows = databases.map(({ name, commit_rate: rate }) => [
    createLink(name, () => {
      showDatabase(name);
      getElement("database-form").scrollIntoView();
    }),
    formatNumber(rate),
    createElement("progress", { value: rate / databases[0].commit_rate }),
  ]);
  updateElement("busiest", createTable(["Database", "Commits per second", ""], rows, "No recent commits."));
}

function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("dashboard").classList.toggle("stale", Boolean(message));
  if (message) updateElement("readiness");
}

function setLoginVisible(isVisible) {
  getElement("login").hidden = !isVisible;
  getElement("dashboard").hidden = isVisible;
}

/** The next token may have fewer permissions. */
function clearSession() {
  clearResults("outcome", "transactions", "history", "busiest");
  getElement("outcome-form").reset();
  getElement("database-form").reset();
}

async function pollStatus() {
  try {
    const [report, { cluster }] = await Promise.all([fetchJson("status/report"), callOperation("get_cluster_status", {})]);
    renderCluster(cluster);
    renderReport(report);
    setLoginVisible(false);
    showError("");
  } catch (error) {
    if (error.code === "UNAUTHENTICATED") {
      clearSession();
      setLoginVisible(true);
      showError(hasToken() ? "The node refused the token." : "");
      return;
    }
    showError(`Cannot refresh, so the figures are out of date: ${error.message}`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

handleSubmit("login-form", () => {
  setToken(getElement("token").value.trim());
  getElement("login-form").reset();
  getElement("login").hidden = true;
  pollStatus();
});
handleSubmit("database-form", () => showDatabase(getElement("database").value));
handleSubmit("outcome-form", () =>
  showOutcome(getElement("outcome-database").value, getElement("outcome-field").value, getElement("outcome-identity").value),
);
// An answer beside a changed query would look like the answer to that query.
getElement("outcome-form").addEventListener("input", () => clearResults("outcome"));
getElement("database-form").addEventListener("input", () => clearResults("transactions", "history"));
pollStatus();
