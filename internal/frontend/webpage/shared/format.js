const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const fractionFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

export const formatCount = (value) => countFormat.format(value);

export const formatRate = (value) => (value < 100 ? fractionFormat : countFormat).format(value);

// formatLowerBound never presents a sum over some of the groups as the total.
export function formatLowerBound(value, isPartial, format = formatCount) {
  if (!isPartial) return format(value);
  return value > 0 ? `≥${format(value)}` : "unknown";
}

export const formatSentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;

export const formatTime = (time) => new Date(time).toLocaleString([], { dateStyle: "short", timeStyle: "short" });

export function formatSize(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${formatRate(byteCount / 1000 ** exponent)} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 10) return `${fractionFormat.format(Math.max(seconds, 0))} s`;
  const wholeSeconds = Math.round(seconds);
  if (wholeSeconds < 120) return `${wholeSeconds} s`;
  if (wholeSeconds >= 7200) return `${formatRate(seconds / 3600)} h`;
  const remainder = wholeSeconds % 60;
  return `${Math.floor(wholeSeconds / 60)} min${remainder ? ` ${remainder} s` : ""}`;
}

// tones has the CSS class for each level of a finding.
export const tones = { ok: "healthy", unknown: "unknown", warning: "warning", failed: "critical" };
