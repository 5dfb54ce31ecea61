// @ts-check
// All markup is in index.html. A string only ever becomes an element's text.

import { Failure } from './client.js'
import { explain } from './words.js'

/** @param {string} selector @param {ParentNode} within */
export const find = (selector, within = document) => /** @type {HTMLElement} */ (within.querySelector(selector))

/** @param {string} selector of an input, a select or a textarea */
export const field = selector => /** @type {HTMLInputElement} */ (find(selector))

/**
 * Leaves the same text alone, so that a screen reader does not repeat it.
 * @param {string} selector @param {string} text @param {ParentNode} within
 */
export function say(selector, text, within = document) {
  const element = find(selector, within)
  if (element.textContent !== text) element.textContent = text
  return element
}

/** @param {'waiting' | 'sign-in' | 'home' | 'visit' | 'signed-out'} id */
export function showView(id, title = '') {
  if (!find('#signed-out').hidden) return // which only a new page ends
  document.querySelectorAll('main').forEach(view => { view.hidden = view.id !== id })
  document.querySelectorAll('dialog').forEach(dialog => dialog.close())
  document.title = title ? `${title} · Driftdesk` : 'Driftdesk'
}

/** @param {number} seconds @returns {Promise<undefined>} */
export const sleep = seconds => new Promise(resolve => setTimeout(resolve, 1000 * seconds))

/**
 * Shows a dialog until it is cancelled, or its action has succeeded.
 * An action calls commit just before the step that cannot be taken back, which throws if the dialog has been cancelled by then.
 * @param {string} selector @param {(commit: () => void) => Promise<unknown>} act
 * @returns {Promise<boolean>} whether it has succeeded
 */
export function confirmed(selector, act) {
  const dialog = /** @type {HTMLDialogElement} */ (find(selector)), form = find('form', dialog), cancel = find('[type=reset]', form)
  const label = cancel.dataset.label ??= cancel.textContent ?? ''
  let closed = false
  const showing = () => !closed && dialog.open
  /** @param {string} trouble */
  const rest = trouble => {
    say('.trouble', trouble, form)
    say('.progress', '', form)
    cancel.textContent = label
    form.ariaBusy = null
  }
  const commit = () => {
    if (!showing()) throw new Error('It was cancelled.')
    say('.progress', 'This has been sent, and can no longer be called off.', form)
    cancel.textContent = 'Close'
  }
  rest('')
  dialog.returnValue = ''
  form.onreset = event => {
    event.preventDefault()
    dialog.close()
  }
  form.onsubmit = async event => {
    event.preventDefault()
    if (form.ariaBusy) return
    rest('')
    form.ariaBusy = 'true'
    await act(commit).then(() => showing() && dialog.close('done'), error => showing() && rest(explain(Failure.of(error))))
  }
  dialog.showModal()
  return new Promise(resolve => {
    dialog.onclose = () => {
      closed = true
      resolve(dialog.returnValue === 'done')
    }
  })
}
