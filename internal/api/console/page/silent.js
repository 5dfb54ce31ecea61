// @ts-check
// What can be said of a site that does not answer.

import { h } from './dom.js'
import { count, plural, span } from './format.js'
import { adviceOf } from './parts.js'
import { cluster, poll } from './state.js'

/** @typedef {import('./state.js').Known} Known */

/** Each answer takes two questions to every site. */
const askEvery = 30000, mostAsked = 4

/** @param {Known} known */
function copies({ site, heard }) {
  const { value } = poll('ListLostDesktops', { site: site.name, asIfLost: true }, askEvery)
  if (!value) return ''
  const ages = (value.desktops ?? []).flatMap(d => d.checkpoints?.[0].deleted ? [] : d.checkpoints?.slice(0, 1) ?? []).map(c => (Date.now() - Date.parse(c.asOf)) / 1000)
  const where = value.unreachableSites ? 'The sites that answer' : 'Other sites'
  if (ages.length === 0) return `${where} have no copy of its desktops.`
  const [least, most] = [span(Math.min(...ages)), span(Math.max(...ages))]
  const all = heard && (site.desktops ?? 0) >= ages.length ? ` of the ${count(site.desktops ?? 0)} that it had` : ''
  return `${where} could boot ${plural(ages.length, 'desktop')}${all}, from copies that are ${least === most ? most : `${least} to ${most}`} old.`
}

/**
 * Says what its desktops may be doing, how old their copies are, and the next step.
 * @param {Known} known
 */
export const aboutSilence = known => h('span.line', { class: 'silence' },
  'If it has only lost its link, its desktops run on until its lease ends, and users on its own network can work. If it has lost power, they boot again when that returns. ',
  cluster.sites.filter(k => k.error).indexOf(known) < mostAsked && copies(known), adviceOf(known.silence))
