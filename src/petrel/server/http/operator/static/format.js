// Numbers, times and lists as text.

const TIME_UNITS = [["day", 86400], ["hour", 3600], ["minute", 60]];

export const formatNumber = (value, digitCount = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount });
export const formatEpsilon = (epsilon) =>
  epsilon < 1000 ? formatNumber(epsilon, 2) : epsilon.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatList = (items) => new Intl.ListFormat("en-GB").format(items.map(String));
export const formatTime = (time) => `${new Date(time).toISOString().slice(11, 19)} UTC`;
export const formatDate = (time) => `${new Date(time).toISOString().slice(0, 16).replace("T", " ")} UTC`;
// Rounds down, so that 100% means every cell.
export const formatShare = (share) => `${Math.floor(share * 1000 + 1e-6) / 10}%`;
export const getSecondsBetween = (start, end) => (new Date(end) - new Date(start)) / 1000;

export function formatSeconds(seconds) {
  if (seconds < 120) return `${formatNumber(seconds, seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min` : `${formatNumber(seconds / 3600, 1)} h`;
}

export function formatOffset(time, now) {
  const seconds = getSecondsBetween(now, time);
  const [unit, size] = TIME_UNITS.find(([, size]) => Math.abs(seconds) >= 2 * size) ?? ["second", 1];
  return new Intl.RelativeTimeFormat("en").format(Math.round(seconds / size), unit);
}
