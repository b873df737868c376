import { getElement } from "./shared/dom.js";

const chartSize = 100; // Width and height of each SVG viewBox.
const groupColorVariables = { h: "--healthy", d: "--warning", u: "--critical" };

const scaleValue = (value, maximum) => chartSize * (1 - value / maximum);

// drawSeries draws samples, oldest first, into the paths `${prefix}-line` and `${prefix}-area`.
export function drawSeries(prefix, samples, getValue, maximum) {
  const scaleTime = (sample) => (chartSize * (sample.time_ms - samples[0].time_ms)) / (samples.at(-1).time_ms - samples[0].time_ms);
  const segments = []; // Runs of samples without a gap.
  for (const sample of samples.length > 1 ? samples : []) {
    if (segments.length === 0 || sample.follows_gap) segments.push([]);
    segments.at(-1).push([scaleTime(sample), scaleValue(getValue(sample), maximum)]);
  }
  const formatLine = (points) => `M${points.join("L")}`;
  getElement(`${prefix}-line`).setAttribute("d", segments.map(formatLine).join(""));
  getElement(`${prefix}-area`).setAttribute("d", segments.map((points) => `${formatLine(points)}V${chartSize}H${points[0][0]}Z`).join(""));
}

export function drawThreshold(id, value, maximum) {
  getElement(id).setAttribute("d", `M0,${scaleValue(value, maximum)}H${chartSize}`);
}

// drawGroupGrid draws one cell for each character of health: h (healthy), d (degraded) or u (unavailable).
export function drawGroupGrid(health) {
  const canvas = getElement("group-grid");
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const rowCount = Math.max(1, Math.round(Math.sqrt((health.length * canvas.height) / canvas.width)));
  const columnCount = Math.ceil(health.length / rowCount);
  const cellSize = Math.min(canvas.width / columnCount, canvas.height / rowCount);
  const context = canvas.getContext("2d");
  for (const [state, variable] of Object.entries(groupColorVariables)) {
    canvas.style.color = `var(${variable})`;
    context.fillStyle = getComputedStyle(canvas).color;
    context.globalAlpha = state === "h" ? 0.35 : 1;
    context.beginPath();
    for (let index = health.indexOf(state); index >= 0; index = health.indexOf(state, index + 1)) {
      const x = (index % columnCount) * cellSize;
      const y = Math.floor(index / columnCount) * cellSize;
      context.roundRect(x, y, cellSize * 0.82, cellSize * 0.82, cellSize * 0.16);
    }
    context.fill();
  }
}
