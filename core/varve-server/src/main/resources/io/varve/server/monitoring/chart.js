import { createElement, createNote, formatNumber } from "./dom.js";

const PLOT = { left: 52, right: 576, top: 14, bottom: 150 };

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.append(...children);
  return shape;
}

function computeAxisMaximum(values) {
  const maximum = Math.max(1, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return [2, 4, 6, 8, 10].map((factor) => factor * magnitude).find((limit) => limit >= maximum);
}

/** Returns a legend and a line chart. Each series names a field of the samples; an absent value interrupts its line. */
export function createChart(samples, seriesList) {
  if (samples.length < 2) return [createNote("Collecting samples.")];
  const startMs = samples[0].time_ms;
  const durationMs = samples.at(-1).time_ms - startMs;
  const maximum = computeAxisMaximum(seriesList.flatMap(({ field }) => samples.map((sample) => sample[field] ?? 0)));
  const getX = (fraction) => PLOT.left + fraction * (PLOT.right - PLOT.left);
  const getY = (fraction) => PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);

  const grid = [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(fraction), y2: getY(fraction) }),
    createShape("text", { x: PLOT.left - 6, y: getY(fraction) + 4, "text-anchor": "end" }, formatNumber(fraction * maximum)),
  ]);
  const timeLabels = ["start", "middle", "end"].map((anchor, index) => {
    const time = new Date(startMs + (durationMs * index) / 2).toISOString().slice(11, 19);
    return createShape("text", { x: getX(index / 2), y: PLOT.bottom + 18, "text-anchor": anchor }, `${time} UTC`);
  });
  const lines = seriesList.map(({ field, color }) => {
    const commands = samples.map((sample, index) => {
      if (sample[field] === undefined) return "";
      const point = `${getX((sample.time_ms - startMs) / durationMs)},${getY(sample[field] / maximum)}`;
      return samples[index - 1]?.[field] === undefined ? `M${point}h0` : `L${point}`;
    });
    return createShape("path", { class: color, d: commands.join("") });
  });
  const legend = seriesList.map(({ field, color, label }) =>
    createElement("span", { className: color }, `${label} ${formatNumber(samples.at(-1)[field])}`),
  );
  return [
    createElement("div", { className: "legend" }, ...legend),
    createShape("svg", { viewBox: "0 0 580 172", "aria-hidden": true }, ...grid, ...timeLabels, ...lines.reverse()),
  ];
}
