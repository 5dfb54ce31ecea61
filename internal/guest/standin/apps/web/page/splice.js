// @ts-check

/** @typedef {{start: number, end: number, insert: string}} Splice in a string's own units */

/**
 * Returns the one splice that turns a text into another. It cuts no surrogate pair of either.
 * @param {string} from
 * @param {string} to
 * @returns {Splice}
 */
export function difference(from, to) {
  const a = [...from], b = [...to]
  const most = Math.min(a.length, b.length)
  let head = 0, tail = 0
  while (head < most && a[head] === b[head]) head++
  while (head + tail < most && a.at(-1 - tail) === b.at(-1 - tail)) tail++
  const start = a.slice(0, head).join('').length
  const kept = a.slice(a.length - tail).join('').length
  return { start, end: from.length - kept, insert: to.slice(start, to.length - kept) }
}
