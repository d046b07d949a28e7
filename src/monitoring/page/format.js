// Numbers as text. The API sends 64-bit integers as strings, which these functions accept.

function roundToThreeDigits(value) {
  return value >= 100 ? Math.round(value) : Number(value.toPrecision(3));
}

export function formatBytes(byteCount) {
  const units = ['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'];
  const index = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${roundToThreeDigits(byteCount / 1024 ** index)} ${units[index]}`;
}

export function formatLatency(latencyNs) {
  if (latencyNs < 1e6) return `${Math.round(latencyNs / 1e3)} µs`;
  return latencyNs < 1e9 ? `${roundToThreeDigits(latencyNs / 1e6)} ms`
                         : `${roundToThreeDigits(latencyNs / 1e9)} s`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

// Rounds down, so that 100% means all. A fraction of an unknown total is not finite.
export function formatPercent(fraction) {
  return Number.isFinite(fraction) ? `${Math.floor(fraction * 100)}%` : 'unknown';
}

export function formatNumber(value) {
  return Math.round(value).toLocaleString('en-US');
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
}

// Turns "ROLE_FULL" into "full".
export function formatEnum(name, prefix) {
  return name.slice(prefix.length).toLowerCase().replaceAll('_', ' ');
}

const compareNames = new Intl.Collator('en', {numeric: true}).compare;

// Orders two numbers, or two strings so that "host2" precedes "host10".
export function compareValues(left, right) {
  return typeof left === 'number' ? left - right : compareNames(left, right);
}

export function sumValues(items, getValue = value => value) {
  return items.reduce((sum, item) => sum + Number(getValue(item)), 0);
}
