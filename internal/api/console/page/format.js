// @ts-check

/** @param {Uint64 | number | undefined} n */
export const num = n => Number(n ?? 0)

/** @param {Duration | undefined} d */
export const seconds = d => parseFloat(d ?? '0')

/** @param {number} n */
export const count = n => n.toLocaleString('en')

/** @param {number} n @param {string} noun */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? '' : 's'}`

/** @template T @param {T[]} items @param {(item: T) => Uint64 | number | undefined} figure */
export const sum = (items, figure) => items.reduce((total, item) => total + num(figure(item)), 0)

/** @param {number} value @param {number} digits */
const halfUp = (value, digits) => Number(value.toFixed(digits))

/** @param {number} value @param {number} digits */
const halfEven = (value, digits) => value * 2 ** (digits + 1) % 2 === 1 ? Math.round(value * 10 ** digits / 2) * 2 / 10 ** digits : halfUp(value, digits)

/** @param {number} n @param {number} step @param {string[]} units @param {typeof halfUp} round as the commands do for that unit */
function scaled(n, step, units, round) {
  const i = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / Math.log2(step)), units.length - 1)
  const value = n / step ** i
  return `${round(value, value < 10 ? 1 : 0)} ${units[i]}`
}

/** @param {Uint64 | number | undefined} n */
export const bytes = n => scaled(num(n), 1024, ['B', 'KiB', 'MiB', 'GiB', 'TiB'], halfUp)

/** @param {Uint64 | number | undefined} bytesPerSecond */
export const rate = bytesPerSecond => scaled(num(bytesPerSecond) * 8, 1000, ['bit/s', 'kbit/s', 'Mbit/s', 'Gbit/s'], halfEven)

/** @param {number} s */
export function span(s) {
  if (s < 1) return `${Math.round(Math.max(s, 0) * 1000)} ms`
  if (s < 99.5) return `${Number(s.toFixed(s < 10 ? 1 : 0))} s`
  if (s < 6000) return inUnits(s, 60, 'min', 's')
  return s < 172800 ? inUnits(s / 60, 60, 'h', 'min') : inUnits(s / 3600, 24, 'days', 'h')
}

/**
 * Gives the small unit too while rounding to the large one could be off by a twentieth.
 * @param {number} n in the small unit @param {number} each of them make the large one @param {string} large @param {string} small
 */
function inUnits(n, each, large, small) {
  const whole = Math.round(n)
  return whole < 10 * each && whole % each ? `${Math.floor(whole / each)} ${large} ${whole % each} ${small}` : `${Math.round(n / each)} ${large}`
}

/** @param {Timestamp | number} time */
export function ago(time) {
  const s = Math.floor((Date.now() - new Date(time).getTime()) / 1000)
  return s < 2 ? 'just now' : `${span(s)} ago`
}

/** @param {string} time */
export const date = time => new Date(time).toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'short' })

/**
 * Returns the time of day, after the date unless that is today's.
 * @param {Timestamp | number} time @param {boolean} withSeconds
 */
export function clock(time, withSeconds = true) {
  const then = new Date(time), today = then.toDateString() === new Date().toDateString()
  return then.toLocaleString(undefined, { ...today ? {} : { month: 'short', day: 'numeric' }, hour: '2-digit', minute: '2-digit', second: withSeconds ? '2-digit' : undefined, hourCycle: 'h23' })
}

/**
 * Rounds down, so that a share which misses a goal never shows as meeting it.
 * @param {number} share in percent
 */
export const percent = share => `${(Math.floor(share * 10 + 1e-9) / 10).toFixed(1)}%`

/**
 * Returns "running" for DESKTOP_STATE_RUNNING.
 * @param {string | undefined} state
 */
export const word = state => state?.slice(state.lastIndexOf('_') + 1).toLowerCase() ?? 'waiting'

/** @param {string} hash */
export const short = hash => hash.slice(0, 12)
